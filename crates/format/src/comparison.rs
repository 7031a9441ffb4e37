//! What the voters of a range hold on one page of its keys, and which of them are in the wrong.

use tessera_map::Nodes;
use tessera_model::{Key, NodeId, OperationResult, Row, Scan, Span, Value};

use crate::hashing::HashMap;

/// The voters' keys, values and versions, all at one point of the order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Comparison {
    /// The keys that the findings are about. The next page starts at its end.
    pub span: Span,
    /// As the majority counts them.
    pub rows: usize,
    /// Those rows, if they are outcomes and a majority agrees on them.
    pub outcomes: Option<Vec<(Key, Row)>>,
    /// One for each voter.
    pub findings: Vec<(NodeId, Finding)>,
    /// One for each voter that differs.
    pub evidence: Vec<(NodeId, Evidence)>,
}

/// The values at the key where a voter first differs, for an operator to judge by.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Evidence {
    pub held: Option<Value>,
    pub by_majority: Option<Value>,
}

impl Evidence {
    /// As much of a value as an operator is shown.
    pub fn shown(value: &[u8]) -> &[u8] {
        &value[..value.len().min(256)]
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// It is one of a majority that hold the same.
    Sound,
    /// It did not answer, or too few others did.
    Unchecked,
    /// It differs from a majority, first at this key.
    Damaged(Key),
    /// It differs from another voter, first at this key, and no majority says who is right.
    Disputed(Key),
}

impl Comparison {
    /// `pages` are the results of the scan, from the holders that sent them. `bear_out` says whether those who
    /// pass a test are enough to be believed.
    pub fn of(
        voters: Nodes,
        bear_out: impl Fn(&dyn Fn(NodeId) -> bool) -> bool,
        Scan { span, reverse, .. }: Scan,
        pages: &HashMap<NodeId, OperationResult>,
        is_exempt: impl Fn(&Key) -> bool,
    ) -> Self {
        // A voter that has rows too many fills its page early, and has said nothing of the rest.
        let full = pages.values().filter(|page| page.more).filter_map(|page| page.entries.last());
        let span = full.fold(span, |Span { start, end }, (last, _)| match reverse {
            false => Span { start, end: end.min(Key::new([last, &[0][..]].concat())) },
            true => Span { start: start.max(last.clone()), end },
        });
        let judged = |page: &OperationResult| {
            let rows = page.entries.iter().filter(|(key, _)| span.contains(key) && !is_exempt(key));
            if reverse { rows.rev().cloned().collect() } else { rows.cloned().collect() }
        };
        let pages: HashMap<_, Vec<_>> = pages.iter().map(|(&node, page)| (node, judged(page))).collect();
        let rows = |node| pages.get(&node).map(Vec::as_slice);
        let answers = || voters.iter().filter_map(|&node| rows(node));
        let agreed = answers().find(|&ours| bear_out(&|node| rows(node) == Some(ours)));
        let judge = |node| match (rows(node), agreed) {
            (None, _) => Finding::Unchecked,
            (Some(ours), Some(agreed)) => {
                first_difference(ours, agreed).map_or(Finding::Sound, Finding::Damaged)
            }
            (Some(ours), None) => {
                let first = answers().filter_map(|theirs| first_difference(ours, theirs)).min();
                first.map_or(Finding::Unchecked, Finding::Disputed)
            }
        };
        let findings: Vec<_> = voters.iter().map(|&node| (node, judge(node))).collect();
        let evidence = findings.iter().filter_map(|(node, finding)| {
            let (Finding::Damaged(key) | Finding::Disputed(key)) = finding else { return None };
            let at = |rows: &[(Key, Row)]| {
                rows.iter().find(|(other, _)| other == key).map(|(_, row)| row.value.clone())
            };
            Some((*node, Evidence { held: rows(*node).and_then(at), by_majority: agreed.and_then(at) }))
        });
        let outcomes = agreed.filter(|_| span.is_listing()).map(<[_]>::to_vec);
        Self { rows: agreed.map_or(0, <[_]>::len), outcomes, evidence: evidence.collect(), findings, span }
    }
}

pub fn first_difference(ours: &[(Key, Row)], theirs: &[(Key, Row)]) -> Option<Key> {
    let index = ours.iter().zip(theirs).take_while(|(ours, theirs)| ours == theirs).count();
    ours.get(index).into_iter().chain(theirs.get(index)).map(|(key, _)| key).min().cloned()
}

/// As much of the span as is held with these keys.
pub fn within(span: &Span, keys: &Span) -> Span {
    if span.is_listing() { span.intersect(&keys.listing()) } else { span.intersect(keys) }
}

#[cfg(test)]
mod tests {
    use super::Finding::*;
    use super::*;
    use tessera_map::Generation;
    use tessera_model::{GenerationId, Version};

    /// A page is its keys, in capitals where the value is wrong, and `+` if there are more. `?` is no answer.
    fn compare(pages: [&str; 3]) -> (Vec<Finding>, Key) {
        let entry = |packet: u8| {
            let row = Row::new(Value::new([packet]), Version::default());
            (Key::new([packet.to_ascii_lowercase()]), row)
        };
        let page = |text: &str| OperationResult {
            entries: text.trim_end_matches('+').bytes().map(entry).collect(),
            more: text.ends_with('+'),
        };
        let nodes = [1, 2, 3].map(NodeId);
        let answers = nodes.into_iter().zip(pages).filter(|(_, text)| *text != "?");
        let sets = vec![Nodes::from_slice(&nodes)];
        let generation =
            Generation { id: GenerationId(1), span: Span::data(), sets, spared: None, parents: vec![] };
        let pages = answers.map(|(node, text)| (node, page(text))).collect();
        let Comparison { findings, span, .. } = Comparison::of(
            generation.voters(),
            |test| generation.quorum(test),
            Scan { span: Span::data(), limit: 9, reverse: false },
            &pages,
            |_| false,
        );
        (findings.into_iter().map(|(_, finding)| finding).collect(), span.end)
    }

    #[test]
    fn a_changed_missing_or_extra_row_is_named() {
        assert_eq!(compare(["abc", "abc", "abc"]), (vec![Sound; 3], Span::data().end));
        for (damaged, key) in [("aBc", "b"), ("ac", "b"), ("ab", "c"), ("abcd", "d"), ("", "a")] {
            assert_eq!(compare([damaged, "abc", "abc"]).0, [Damaged(Key::new(key)), Sound, Sound]);
        }
    }

    #[test]
    fn only_what_every_page_covers_is_judged() {
        assert_eq!(compare(["ab+", "abC", "abc"]), (vec![Sound; 3], Key::new("b\0")));
    }

    #[test]
    fn nobody_is_cleared_or_blamed_without_a_majority() {
        let disputed = || Disputed(Key::new("b"));
        assert_eq!(compare(["ab", "ab", "?"]).0, [Sound, Sound, Unchecked]);
        assert_eq!(compare(["ab", "?", "?"]).0, vec![Unchecked; 3]);
        assert_eq!(compare(["ab", "aB", "?"]).0, [disputed(), disputed(), Unchecked]);
        assert_eq!(compare(["ab", "aB", "a"]).0, vec![disputed(); 3]);
    }
}
