//! Tells a request for help from a key or a name that begins with `-h`.
//!
//! clap stops at the first `-h` that it meets, even within a word. A script would take the code 0 for work that was done.

use clap::error::{Error, ErrorKind};
use clap::{Arg, ArgAction, Command};

use crate::exit::Exit;
use crate::output::note;
use crate::stdout;

/// Ends a command line that is not to be run.
pub fn answer(command: Command, error: &Error) -> anyhow::Result<()> {
    if error.use_stderr() {
        error.exit();
    } else if is_only_a_question(command) {
        stdout::print(|_| error.print());
        return Ok(());
    }
    note(error);
    Err(Exit::Invalid.because(
        "nothing was done, since an argument was taken for --help; write -- before those that begin with a dash",
    ))
}

fn is_only_a_question(command: Command) -> bool {
    use ErrorKind::*;
    without_operands(command).try_get_matches().err().is_none_or(|error| {
        let is_incomplete = matches!(
            error.kind(),
            MissingRequiredArgument | MissingSubcommand | DisplayHelpOnMissingArgumentOrSubcommand
        );
        is_incomplete || !error.use_stderr()
    })
}

/// A command that reads on after `-h`, and takes only options.
fn without_operands(command: Command) -> Command {
    let refuse = |_: &str| Err::<String, _>("an operand");
    command
        .disable_help_flag(true)
        .mut_args(|arg| if arg.is_positional() { arg.value_parser(refuse).default_value(None) } else { arg })
        .arg(Arg::new("help").short('h').long("help").action(ArgAction::SetTrue))
        .mut_subcommands(without_operands)
}
