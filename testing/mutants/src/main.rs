//! Shows that the tests can fail: each rule of the protocol is broken in turn, and must be missed.
//!
//! The breakages are data, in `breakages/`, with a file for each module. They are made in a scratch copy, so the code
//! that ships has no switch that turns a rule off.
//!
//! An edit quotes code with one expression «marked», and gives what replaces that expression. The quote must match one
//! place, whatever its file, spaces, comments and trailing commas. A mutant that names no test is left to the seeds.

mod graft;
mod scratch;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use serde::Deserialize;

use crate::scratch::{Catch, Scratch};

/// Breaks each rule in a scratch copy, and prints a table of the tests that notice.
#[derive(Parser)]
struct Options {
    /// Only the mutants whose names start with one of these.
    names: Vec<String>,
    /// How many seeds to try on a mutant that no other test catches. With 0, those that name no test are left out.
    #[arg(long, default_value_t = 20_000)]
    seeds: u64,
    /// How many seeds to try on the rest.
    #[arg(long, default_value_t = 200)]
    seeds_if_caught: u64,
    /// Run only the tests that a mutant names, and seeds only if none of those catches it.
    #[arg(long)]
    quick: bool,
}

#[derive(Deserialize)]
struct Table {
    mutant: Vec<Mutant>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Mutant {
    name: String,
    breakage: String,
    /// Each a piece of the protocol's code with an expression «marked», and what replaces that.
    edits: Vec<(String, String)>,
    /// Parts of the names of tests that must fail.
    #[serde(default)]
    tests: Vec<String>,
}

/// Of the workspace.
fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn read_mutants() -> Result<Vec<Mutant>> {
    let mut mutants = vec![];
    for file in fs::read_dir(root().join("testing/mutants/breakages"))? {
        let path = file?.path();
        let table: Table =
            toml::from_str(&fs::read_to_string(&path)?).with_context(|| path.display().to_string())?;
        mutants.extend(table.mutant);
    }
    mutants.sort_by(|left, right| left.name.cmp(&right.name));
    Ok(mutants)
}

fn main() -> Result<()> {
    let options = Options::parse();
    let mutants = read_mutants()?;
    let scratch = Scratch::build(&root(), &mutants)?;
    let is_chosen =
        |name: &str| options.names.is_empty() || options.names.iter().any(|start| name.starts_with(start));
    let can_be_caught = |mutant: &&Mutant| options.seeds > 0 || !mutant.tests.is_empty();
    let chosen =
        Vec::from_iter(mutants.iter().filter(can_be_caught).filter(|mutant| is_chosen(&mutant.name)));
    let named = Vec::from_iter(chosen.iter().flat_map(|mutant| mutant.tests.clone()));
    let failing = scratch.failing_tests("", options.quick.then_some(&named))?;
    ensure!(failing.is_empty(), "these tests fail with nothing broken, so mend them first: {failing:?}");

    println!("| mutant | what is broken | scripts | exploration | seeds |\n|---|---|---|---|---|");
    let next = AtomicUsize::new(0);
    let hunter = || -> Result<Vec<String>> {
        let mut troubles = vec![];
        while let Some(mutant) = chosen.get(next.fetch_add(1, Ordering::Relaxed)) {
            let trouble = match scratch.misfits.get(&mutant.name) {
                Some(reason) => Some(reason.clone()),
                None => hunt(&scratch, mutant, &options)?,
            };
            troubles.extend(trouble.map(|trouble| format!("{}: {trouble}", mutant.name)));
        }
        Ok(troubles)
    };
    // A whole suite fills the cores by itself, and a few named tests do not.
    let hunters = if options.quick { thread::available_parallelism()?.get() } else { 1 };
    let troubles = thread::scope(|scope| {
        let hunters = Vec::from_iter((0..hunters).map(|_| scope.spawn(hunter)));
        Result::<Vec<_>>::from_iter(hunters.into_iter().map(|hunter| hunter.join().expect("no hunt panics")))
    })?
    .concat();
    ensure!(troubles.is_empty(), "not every mutant was caught as it should be\n{}", troubles.join("\n"));
    Ok(())
}

/// Prints the mutant's row, and returns what is amiss.
fn hunt(
    scratch: &Scratch,
    Mutant { name, breakage, tests, .. }: &Mutant,
    options: &Options,
) -> Result<Option<String>> {
    let mut failing = scratch.failing_tests(name, options.quick.then_some(tests))?;
    let seeds = match (failing.is_empty(), options.quick) {
        (true, _) => options.seeds,
        (false, false) => options.seeds_if_caught,
        (false, true) => 0,
    };
    let catch = scratch.failing_seed(name, seeds)?;

    failing.sort_by_key(|test| !tests.iter().any(|wanted| test.contains(wanted)));
    let short = |test: &String| test.rsplit("::").next().unwrap_or_default().to_owned();
    let (stories, scripts): (Vec<_>, Vec<_>) =
        failing.iter().partition(|test| test.starts_with("exhaustive::"));
    let stories = stories.into_iter().map(short).collect::<Vec<_>>().join(", ");
    let scripts = match &scripts[..] {
        [] => String::new(),
        [only] => format!("`{}`", short(only)),
        [first, others @ ..] => format!("`{}` and {} more", short(first), others.len()),
    };
    let by_seed = match &catch {
        Some(Catch { seed, breach }) if breach.starts_with("panic") => format!("seed {seed}: an assertion"),
        Some(Catch { seed, breach }) => format!("seed {seed}: {breach}"),
        None if seeds == 0 => String::new(),
        None => format!("none of {seeds}"),
    };
    println!("| {name} | {breakage} | {scripts} | {stories} | {by_seed} |");

    let blind = tests.iter().find(|wanted| !failing.iter().any(|test| test.contains(*wanted)));
    let survives = (failing.is_empty() && catch.is_none()).then(|| "it survives; add a script for it".into());
    Ok(survives.or(blind.map(|test| format!("`{test}` passes in spite of it"))))
}
