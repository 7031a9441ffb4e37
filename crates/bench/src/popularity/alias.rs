//! Walker's alias method: a draw by any weights, which reads one entry of a table however long that is.

/// Each column has the same weight, which at most two accounts share.
pub struct AliasTable {
    columns: Vec<Column>,
    weight: f64,
}

struct Column {
    accounts: [u32; 2],
    /// In parts of 2^32.
    share_of_first: u32,
}

impl AliasTable {
    pub fn new(weighted: &[(u32, f64)]) -> Self {
        let weight: f64 = weighted.iter().map(|(_, weight)| weight).sum();
        let scale = weighted.len() as f64 / weight;
        let alone =
            |&(account, weight)| (Column { accounts: [account; 2], share_of_first: 0 }, weight * scale);
        let (mut columns, mut heights): (Vec<_>, Vec<f64>) = weighted.iter().map(alone).unzip();
        let (mut short, mut tall): (Vec<_>, Vec<_>) = (0..columns.len()).partition(|&at| heights[at] < 1.0);
        while let (Some(filled), Some(giver)) = (short.pop(), tall.pop()) {
            columns[filled].accounts[1] = weighted[giver].0;
            columns[filled].share_of_first = (heights[filled] * 2f64.powi(32)) as u32;
            heights[giver] -= 1.0 - heights[filled];
            if heights[giver] < 1.0 { &mut short } else { &mut tall }.push(giver);
        }
        Self { columns, weight }
    }

    /// Of all its accounts.
    pub fn weight(&self) -> f64 {
        self.weight
    }

    /// The table must not be empty.
    pub fn draw(&self) -> u32 {
        let column = &self.columns[fastrand::usize(..self.columns.len())];
        column.accounts[usize::from(fastrand::u32(..) >= column.share_of_first)]
    }
}
