//! The config file: TOML, whose keys are the flags of `tessera serve`.
//!
//! Its values become the flags' defaults before the command line is parsed. So the environment and the
//! flags win over it, every value is checked by the same code wherever it came from, and a new flag
//! needs nothing here. The image's own defaults are set in the same way, before the file's.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::{Arg, Command};
use toml::{Table, Value};

use crate::exit::Exit;
use crate::input::{NOT_TEXT, as_utf8};

pub const VARIABLE: &str = "TESSERA_CONFIG";
const DEFAULT_DATA_DIR: &str = "TESSERA_DEFAULT_DATA_DIR";
/// The flags of `tessera serve` that the image gives other defaults, and the variables that have those.
const IMAGE_DEFAULTS: [(&str, &str); 3] = [
    ("data_dir", DEFAULT_DATA_DIR),
    ("listen", "TESSERA_DEFAULT_LISTEN"),
    ("log_format", "TESSERA_DEFAULT_LOG_FORMAT"),
];

/// The command, with the defaults of the image, and of the file that `--config` or the environment names.
pub fn apply(mut command: Command) -> Result<Command> {
    for (id, variable) in IMAGE_DEFAULTS {
        if let Some(value) = std::env::var_os(variable) {
            let set = |flag: Arg| flag.required(false).default_value(value);
            command = command.mut_subcommand("serve", |serve| serve.mut_arg(id, set));
        }
    }
    let Some(path) = flag(std::env::args_os()).or_else(|| std::env::var_os(VARIABLE)).map(PathBuf::from)
    else {
        return Ok(command);
    };
    with_defaults(command, &path)
        .map_err(|error| Exit::Misconfigured.because(format!("cannot use {}: {error:#}", path.display())))
}

/// A node does not begin empty while its container has a node's disk in the image's default folder.
pub fn check_data_dir(chosen: &Path) -> Result<()> {
    let has_disk = |folder: &Path| folder.join("current").exists();
    match std::env::var_os(DEFAULT_DATA_DIR).map(PathBuf::from) {
        Some(default) if has_disk(&default) && !has_disk(chosen) => Err(Exit::Misconfigured.because(format!(
            "data-dir is {chosen}, which has no data, but {default} has; set data-dir to {default}, or mount that volume at {chosen} instead",
            chosen = chosen.display(),
            default = default.display()
        ))),
        _ => Ok(()),
    }
}

fn flag(arguments: impl Iterator<Item = OsString>) -> Option<OsString> {
    let (mut arguments, mut found) = (arguments.take_while(|argument| argument != "--"), None);
    while let Some(argument) = arguments.next() {
        match argument.to_str().and_then(|argument| argument.strip_prefix("--config")) {
            Some("") => found = arguments.next(),
            Some(rest) => found = rest.strip_prefix('=').map(OsString::from).or(found),
            None => {}
        }
    }
    found
}

fn with_defaults(mut command: Command, path: &Path) -> Result<Command> {
    let text = match io::read_to_string(as_utf8(File::open(path)?)) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            bail!("it is {NOT_TEXT}; save it as UTF-8")
        }
        text => text?,
    };
    for (key, value) in text.parse::<Table>()? {
        let find =
            |command: &Command| command.get_arguments().find(|flag| flag.get_long() == Some(&key)).cloned();
        let common = find(&command);
        let Some(flag) = common.clone().or_else(|| command.find_subcommand("serve").and_then(find)) else {
            bail!("there is no setting {key}; the settings are the flags in `tessera serve --help`");
        };
        let values = checked(&flag, value).context(key)?;
        let set = |command: Command| {
            command.mut_arg(flag.get_id(), |flag| flag.required(false).default_values(values))
        };
        command = if common.is_some() { set(command) } else { command.mut_subcommand("serve", set) };
    }
    Ok(command)
}

/// A bad default would be reported as a bad flag, which nobody gave.
fn checked(flag: &Arg, value: Value) -> Result<Vec<String>> {
    let values = match value {
        Value::Array(values) if flag.get_value_delimiter().is_some() => values,
        value => vec![value],
    };
    let check = |value| {
        let text = match value {
            Value::String(text) => text,
            Value::Integer(number) => number.to_string(),
            Value::Boolean(truth) => truth.to_string(),
            other => bail!("a {} does not fit here", other.type_str()),
        };
        let alone = Arg::new("value").long("value").value_parser(flag.get_value_parser().clone());
        let alone = alone.value_delimiter(flag.get_value_delimiter());
        match Command::new("").arg(alone).try_get_matches_from(["", &format!("--value={text}")]) {
            Ok(_) => Ok(text),
            Err(error) => match std::error::Error::source(&error) {
                Some(reason) => bail!("{text:?} is not valid: {reason}"),
                None => bail!("{text:?} is not valid; see `tessera serve --help`"),
            },
        }
    };
    values.into_iter().map(check).collect()
}
