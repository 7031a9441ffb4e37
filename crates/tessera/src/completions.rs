//! `tessera completions`: made from the command line's own definition, so they are never out of date.

use std::io::Write;

use clap::CommandFactory;
use clap_complete::Shell;

use crate::{Cli, stdout};

/// Print a script that makes a shell complete this command
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  source <(tessera completions bash)
  tessera completions zsh > ~/.zfunc/_tessera
  tessera completions fish > ~/.config/fish/completions/tessera.fish")]
pub struct Args {
    shell: Shell,
}

pub fn run(Args { shell }: Args) -> anyhow::Result<()> {
    let mut script = vec![];
    clap_complete::generate(shell, &mut Cli::command(), "tessera", &mut script);
    stdout::print(|stdout| stdout.write_all(&script));
    Ok(())
}
