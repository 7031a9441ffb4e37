//! An archive's URL, checked and in one spelling. It never holds a secret, so it may be stored and logged.

use std::fmt;
use std::str::FromStr;

use object_store::path::Path;
use url::Url;

use crate::{Error, Result};

const FORM: &str = "file:///FOLDER or s3://BUCKET/PREFIX";
const URL_BYTES_MAX: usize = 900;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    pub(crate) url: Url,
    /// Decoded. None of its steps leads upwards.
    pub(crate) path: Path,
}

impl Location {
    /// Whether it is that folder or prefix, or lies below it.
    pub fn is_within(&self, outer: &Self) -> bool {
        (self.url.scheme(), self.url.authority()) == (outer.url.scheme(), outer.url.authority())
            && self.path.prefix_matches(&outer.path)
    }

    pub(crate) fn is_folder(&self) -> bool {
        self.url.scheme() == "file"
    }
}

impl FromStr for Location {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut url = parse_url(text, "its URL", FORM)?;
        let problem = match (url.scheme(), Path::from_url_path(url.path())) {
            _ if url.as_str().len() > URL_BYTES_MAX => format!("its URL has over {URL_BYTES_MAX} bytes"),
            ("file", _) if url.has_host() => {
                "a folder's URL has three slashes, as in file:///var/archive".into()
            }
            (scheme, Ok(path)) if scheme == "file" || scheme == "s3" && is_name(url.authority()) => {
                let trimmed = url.path().trim_end_matches('/').to_owned();
                url.set_path(&trimmed);
                return Ok(Self { url, path });
            }
            _ => format!("its URL must be {FORM}"),
        };
        Err(Error::Settings(problem))
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.url.fmt(f)
    }
}

/// The error does not quote the text, which may hold a secret.
pub(crate) fn parse_url(text: &str, what: &str, form: &str) -> Result<Url> {
    let is_plain = |url: &Url| {
        let has_user = url.scheme() != "file" && text.contains('@');
        url.has_authority() && text.contains("://") && !has_user && url.query().or(url.fragment()).is_none()
    };
    let wrong = || Error::Settings(format!("{what} must be {form}, with no keys, query or fragment in it"));
    Url::parse(text).ok().filter(is_plain).ok_or_else(wrong)
}

pub(crate) fn is_name(name: &str) -> bool {
    name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_location_is_within_another_only_by_whole_steps_of_its_path() {
        let is_within = |inner: &str, outer: &str| {
            inner.parse::<Location>().is_ok_and(|inner| inner.is_within(&outer.parse().unwrap()))
        };
        assert!(is_within("file:///mnt/a", "file:///mnt/a/") && is_within("file:///mnt/a/b", "file:///"));
        assert!(is_within("s3://bucket/a/b", "s3://bucket") && is_within("s3://bucket/a", "s3://bucket/a"));
        for inner in ["/mnt/ab", "/mnt", "/mnt/a/../b", "/mnt/a/%2e%2e/b", "/mnt/a/..%2Fb"] {
            assert!(!is_within(&format!("file://{inner}"), "file:///mnt/a"), "{inner}");
            assert!(!is_within(&format!("s3://bucket{inner}"), "s3://bucket/mnt/a"), "{inner}");
        }
        assert!(!is_within("s3://bucket2/a", "s3://bucket") && !is_within("s3://mnt/a", "file:///"));
    }

    #[test]
    fn a_location_has_one_spelling() {
        for (text, spelling) in [
            ("s3://bucket/", "s3://bucket"),
            ("s3://bucket/a/", "s3://bucket/a"),
            ("file://localhost/a b/./c/", "file:///a%20b/c"),
        ] {
            assert_eq!(text.parse::<Location>().unwrap().to_string(), spelling);
        }
    }
}
