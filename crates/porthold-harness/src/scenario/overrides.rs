//! `--set KEY=VALUE`: changes to a scenario from the command line.

use anyhow::{Context, Result, bail};
use toml::{Table, Value};

use super::Scenario;

/// Applies `overrides` to `table`, the TOML document from which `scenario` was parsed.
pub fn apply_overrides(
    table: Table,
    scenario: &Scenario,
    overrides: &[String],
) -> Result<Scenario> {
    // Unlike TOML, JSON also lists the keys that are unset.
    let known_keys = serde_json::to_value(scenario)?;
    let mut document = Value::Table(table);
    for assignment in overrides {
        let context = || format!("--set {assignment}");
        let (key, text) =
            assignment.split_once('=').context("expected KEY=VALUE").with_context(context)?;
        let (key, text) = (key.trim(), text.trim());
        let section = ["cluster", "workload", "chaos"]
            .into_iter()
            .find(|section| known_keys[section].get(key).is_some());
        // Quotes around a string are optional, since a shell removes them.
        let value = text.parse().unwrap_or_else(|_| Value::String(text.into()));
        set_value(&mut document, section.into_iter().chain(key.split('.')), value)
            .and_then(|()| Ok(document.clone().try_into::<Scenario>()?))
            .with_context(context)?;
    }
    Ok(document.try_into()?)
}

fn set_value<'a>(
    mut target: &mut Value,
    path: impl Iterator<Item = &'a str>,
    value: Value,
) -> Result<()> {
    for key in path {
        target = match target {
            Value::Table(table) => table.entry(key).or_insert_with(|| Table::new().into()),
            Value::Array(array) => {
                let length = array.len();
                key.parse()
                    .ok()
                    .and_then(|index: usize| array.get_mut(index))
                    .with_context(|| format!("{key:?} is not an index below {length}"))?
            }
            _ => bail!("the value before {key:?} is not a table"),
        };
    }
    *target = value;
    Ok(())
}
