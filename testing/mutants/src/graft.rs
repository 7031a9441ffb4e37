//! Putting every mutant into one copy of the protocol, so that it is built only once.
//!
//! An edit marks an expression. That expression stays, and becomes the `else` of a test of the
//! environment. Edits only ever insert, so they may nest or coincide.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};

use crate::Mutant;

/// Names the mutant that a process is to be.
pub const VARIABLE: &str = "TESSERA_MUTANT";

pub type Sources = BTreeMap<PathBuf, String>;

/// Code without what formatting may change: spaces, comments and trailing commas.
struct Squeezed {
    text: String,
    /// For each byte of the text, where it was.
    origins: Vec<usize>,
}

impl Squeezed {
    fn new(code: &str) -> Self {
        let (mut text, mut origins, mut in_comment) = (String::new(), vec![], false);
        for (offset, character) in code.char_indices() {
            in_comment = character != '\n' && (in_comment || code[offset..].starts_with("//"));
            if in_comment || character.is_whitespace() {
                continue;
            }
            if matches!(character, ')' | ']' | '}') && text.ends_with(',') {
                text.pop();
                origins.pop();
            }
            text.push(character);
            origins.extend(offset..offset + character.len_utf8());
        }
        Self { text, origins }
    }

    /// The marked part of each match, in the code as it was.
    fn find(&self, pattern: &str) -> Result<Vec<Range<usize>>> {
        let pattern = Self::new(pattern).text;
        let parts = pattern.split_once('«').and_then(|(before, rest)| Some((before, rest.split_once('»')?)));
        let (before, (marked, after)) = parts.context("the pattern marks no «expression»")?;
        let whole = [before, marked, after].concat();
        let starts = self.text.match_indices(&whole).map(|(start, _)| start + before.len());
        Ok(starts.map(|start| self.origins[start]..self.origins[start + marked.len() - 1] + 1).collect())
    }
}

/// Returns the mutants that do not fit the sources, by name, each with the reason.
pub fn graft(sources: &mut Sources, mutants: &[Mutant]) -> BTreeMap<String, String> {
    let squeezed: Vec<_> = sources.iter().map(|(path, code)| (path.clone(), Squeezed::new(code))).collect();
    let locate = |pattern: &str| {
        let mut sites = vec![];
        for (path, code) in &squeezed {
            sites.extend(code.find(pattern)?.into_iter().map(|site| (path, site)));
        }
        if sites.len() != 1 {
            bail!("`{pattern}` matches {} places; make it match one", sites.len());
        }
        Ok(sites.remove(0))
    };
    let (mut insertions, mut misfits) = (vec![], BTreeMap::new());
    for Mutant { name, edits, .. } in mutants {
        for (pattern, replacement) in edits {
            match locate(pattern) {
                Ok((path, site)) => {
                    let opening = format!("(if crate::is_mutant({name:?}) {{ {replacement} }} else {{ ");
                    insertions.push((path, site.start, Reverse(site.len()), opening));
                    insertions.push((path, site.end, Reverse(usize::MAX), " })".into()));
                }
                Err(reason) => drop(misfits.insert(name.clone(), reason.to_string())),
            }
        }
    }
    insertions.sort();
    for (path, offset, _, text) in insertions.into_iter().rev() {
        sources.entry(path.clone()).or_default().insert_str(offset, &text);
    }
    misfits
}

/// For the root of the crate.
pub fn switch() -> String {
    format!(
        "fn is_mutant(name: &str) -> bool {{
            static NAME: std::sync::LazyLock<String> =
                std::sync::LazyLock::new(|| std::env::var({VARIABLE:?}).unwrap_or_default());
            *NAME == name
        }}"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn edits_nest_and_see_through_formatting() {
        let mutant = |name: &str, pattern: &str| Mutant {
            name: name.into(),
            edits: vec![(pattern.into(), "x".into())],
            ..Mutant::default()
        };
        let mut sources = Sources::from([(PathBuf::new(), "if a // why\n && f(b,\n) {}".into())]);
        let mutants = [mutant("in", "if «a» &&"), mutant("out", "«a && f(b)»"), mutant("stale", "«c»")];
        assert_eq!(Vec::from_iter(graft(&mut sources, &mutants).into_keys()), ["stale"]);
        let opening = |name| format!("(if crate::is_mutant({name:?}) {{ x }} else {{ ");
        let expected = format!("if {}{}a }}) // why\n && f(b,\n) }}) {{}}", opening("out"), opening("in"));
        assert_eq!(sources[&PathBuf::new()], expected);
    }
}
