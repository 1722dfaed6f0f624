//! Reading TOML files, with errors that name the file and line.

use std::path::{Path, PathBuf};

use porthold_core::{Error, Result};
use serde::de::DeserializeOwned;

use crate::ClusterConfig;

/// Parses `text`, the contents of `path`. CRLF line endings and a byte-order mark are accepted.
///
/// # Errors
///
/// [`Error::Invalid`], starting with `path:line`, for bad syntax, a bad value or an unknown key.
pub fn parse_toml<T: DeserializeOwned>(text: &str, path: &Path) -> Result<T> {
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    toml::from_str(text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_index = text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        let line = text.lines().nth(line_index).unwrap_or_default();
        let is_invisible = |character: &char| {
            !character.is_ascii() && character.is_whitespace()
                || matches!(character, '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}')
        };
        let hint = line.chars().find(is_invisible).map_or(String::new(), |character| {
            format!("; the line has the invisible character U+{:04X}", u32::from(character))
        });
        // A terminal would print the text after a carriage return over the start of the message.
        let (line, hint) = match line.split_once('\r') {
            Some((start, _)) => (start, "; a carriage return must precede a line feed".to_owned()),
            None => (line, hint),
        };
        let line = line.trim();
        Error::Invalid(format!(
            "{}:{}: {} (in `{line}`){hint}",
            path.display(),
            line_index + 1,
            error.message().trim_end()
        ))
    })
}

/// Reads and parses the file at `path`.
///
/// # Errors
///
/// As [`parse_toml`], and [`Error::Invalid`] if the file is unreadable or not UTF-8.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = std::fs::read_to_string(path)
        .map_err(|error| Error::Invalid(format!("cannot read {}: {error}", path.display())))?;
    parse_toml(&text, path)
}

impl ClusterConfig {
    /// Reads and validates the cluster file at `path`.
    ///
    /// # Errors
    ///
    /// As [`read_toml`], [`Self::validate`] and [`Self::require_incarnation`].
    pub fn load(path: &Path) -> Result<Self> {
        let config = Self::load_unconverted(path)?;
        match config.require_incarnation() {
            Err(Error::Invalid(text)) => Err(Error::Invalid(format!("{}: {text}", path.display()))),
            outcome => outcome.map(|_| config),
        }
    }

    /// Like [`Self::load`], but accepts a file with no incarnation, to stop or convert its cluster.
    ///
    /// # Errors
    ///
    /// As [`read_toml`] and [`Self::validate`].
    pub fn load_unconverted(path: &Path) -> Result<Self> {
        let config: Self = read_toml(path)?;
        config
            .find_violation()
            .map_err(|text| Error::Invalid(format!("{}: {text}", path.display())))?;
        Ok(config)
    }

    /// Returns the credentials directory, if there is one, given the path of this cluster file.
    pub fn locate_credentials(&self, cluster_file: &Path) -> Option<PathBuf> {
        self.credentials.as_ref().map(|directory| cluster_file.with_file_name(directory))
    }

    /// Returns the text of the cluster file.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if a value has no TOML representation.
    pub fn to_toml(&self) -> Result<String> {
        toml::to_string(self)
            .map_err(|error| Error::Invalid(format!("cannot encode the cluster file: {error}")))
    }
}
