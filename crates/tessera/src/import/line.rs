//! What one line of a file means: a row, or another line of an export.

use std::borrow::Cow;

use anyhow::{Context, Result, anyhow, bail, ensure};
use data_encoding::BASE64_MIME;
use hex::FromHex;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tessera_api::checked_key;
use tessera_model::{Expiry, Key, RequestId, Timestamp, Uuid, VALUE_BYTES_MAX, Version};
use tessera_protocol::disk::is_outcome_row;

use crate::export::frame::{Header, Outcome, Trailer};

/// Room for the largest row, even as text in which every byte is escaped.
pub const BYTES_MAX: usize = 7 * VALUE_BYTES_MAX;

pub enum Line {
    Blank,
    Header(Header),
    Row { key: Key, value: Vec<u8>, version: Option<Version>, expiry: Expiry },
    Outcome(RequestId, Vec<u8>),
    Trailer(Trailer),
}

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with a key and a value")]
struct Fields<'a> {
    #[serde(borrow)]
    key: Option<Text<'a>>,
    key_text: Option<Text<'a>>,
    value: Option<Text<'a>>,
    value_text: Option<Text<'a>>,
    version: Option<Text<'a>>,
    expires_unix_ms: Option<serde_json::Value>,
    export: Option<Header>,
    outcome: Option<Box<Outcome>>,
    export_end: Option<Box<Trailer>>,
    export_failed: Option<IgnoredAny>,
}

impl Line {
    /// No time in it may be after `latest`.
    pub fn parse(line: &[u8], latest: Timestamp) -> Result<Self> {
        // Files that were joined have a byte order mark each.
        let text = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line).trim_ascii_end();
        if line.len() > BYTES_MAX {
            return Err(blame(text, "it is longer than any row's".into()));
        } else if text.is_empty() {
            return Ok(Self::Blank);
        } else if !text.trim_ascii_start().starts_with(b"{") {
            return Err(blame(
                text,
                "each line must be one JSON object; `jq -c '.[]'` makes those of an array".into(),
            ));
        }
        let Fields {
            key,
            key_text,
            value,
            value_text,
            version,
            expires_unix_ms,
            export,
            outcome,
            export_end,
            export_failed,
        } = serde_json::from_slice(text).map_err(|error| {
            let hint = ", as when an export was cut short, or `jq` without -c has spread a row over lines";
            blame(
                text,
                error.to_string().replace(" at line 1 ", " at ") + if error.is_eof() { hint } else { "" },
            )
        })?;
        ensure!(
            export_failed.is_none(),
            "an export has failed here, so its rows are missing. Export them again"
        );
        let is_row = [&key, &key_text, &value, &value_text, &version].iter().any(|field| field.is_some())
            || expires_unix_ms.is_some();
        match (export, outcome, export_end, is_row) {
            (None, None, None, _) => {
                let key = checked_key("the key", &bytes("key", key, key_text)?)?;
                let (value, limit) = (bytes("value", value, value_text)?, VALUE_BYTES_MAX);
                ensure!(value.len() <= limit, "the value has {} bytes; the limit is {limit}", value.len());
                let version = version.map(|Text(digits)| version_of(&digits, latest)).transpose()?;
                let expiry = expires_unix_ms.map_or(Ok(Expiry::NEVER), expiry_of)?;
                Ok(Self::Row { key, value, version, expiry })
            }
            (Some(header), None, None, false) => {
                ensure!(header.at.0 <= latest, "the export's time lies in the future, by over a century");
                Ok(Self::Header(header))
            }
            (None, Some(outcome), None, false) => Self::outcome(&outcome).context("the outcome is damaged"),
            (None, None, Some(trailer), false) => Ok(Self::Trailer(*trailer)),
            _ => bail!(
                "an export's header, trailer or outcome has other fields beside it; change only lines with a key"
            ),
        }
    }

    fn outcome(Outcome { home_key, uuid, record }: &Outcome) -> Option<Self> {
        let home = checked_key("", &decode(home_key)?).ok()?;
        let record = decode(record).filter(|record| is_outcome_row(record))?;
        Some(Self::Outcome(RequestId { home, uuid: Uuid(uuid.into_bytes()) }, record))
    }
}

/// Why a line is no JSON. The way in which the file was saved comes first.
fn blame(text: &[u8], otherwise: String) -> anyhow::Error {
    if text.contains(&0) {
        anyhow!("it has zero bytes, as in UTF-16 without a byte order mark, or where a crash has left a hole")
    } else if text.contains(&b'\r') {
        anyhow!("it has a carriage return (CR) without a line feed; save the file with LF or CRLF line ends")
    } else {
        anyhow!(otherwise)
    }
}

/// Line breaks are skipped, since PostgreSQL, MySQL and `base64` put one after every 76 characters.
fn decode(base64: &str) -> Option<Vec<u8>> {
    BASE64_MIME.decode(base64.as_bytes()).ok()
}

fn bytes(name: &str, base64: Option<Text>, text: Option<Text>) -> Result<Vec<u8>> {
    match (base64, text) {
        (Some(Text(base64)), None) => decode(&base64)
            .with_context(|| format!("the {name} is not base64; give plain text as `{name}_text`")),
        (None, Some(Text(text))) => Ok(text.into_owned().into()),
        (None, None) => bail!("missing field `{name}`, or `{name}_text` for plain text"),
        (Some(_), Some(_)) => bail!("it has both `{name}` and `{name}_text`"),
    }
}

/// Seconds that were taken for milliseconds would delete the row at once.
fn expiry_of(number: serde_json::Value) -> Result<Expiry> {
    const YEAR_2001_UNIX_MS: u64 = 1_000_000_000_000;
    // A float of this size is exact only to about a microsecond.
    let whole = number.as_f64().filter(|ms| *ms >= 0.0 && (ms - ms.round()).abs() < 0.002);
    let unix_ms = whole
        .context(
            "`expires_unix_ms` must be a whole number of milliseconds since 1970; round it, or leave it out",
        )?
        .round() as u64;
    ensure!(
        unix_ms == 0 || (YEAR_2001_UNIX_MS..=Expiry::UNIX_MS_MAX).contains(&unix_ms),
        "`expires_unix_ms` is not between the years 2001 and 2262; give it in milliseconds, or leave it out"
    );
    Ok(Expiry::from_unix_ms(unix_ms))
}

fn version_of(digits: &str, latest: Timestamp) -> Result<Version> {
    let bytes = FromHex::from_hex(digits).ok().context("the version is not 48 hexadecimal digits")?;
    let version = Version::from_bytes(bytes);
    ensure!(version.at <= latest, "the version lies in the future, by over a century; leave it out");
    Ok(version)
}
