//! The views of sessions.

use super::table::{Record, SystemTable, record};
use crate::execute::Run;
use crate::session::parameters;

pub fn tables() -> Vec<SystemTable> {
    vec![SystemTable::new(
        "pg_settings",
        "name text, setting text, unit text, category text, short_desc text, extra_desc text,
         context text, vartype text, source text, min_val text, max_val text, enumvals _text,
         boot_val text, reset_val text, sourcefile text, sourceline int4 null, pending_restart bool",
        settings,
    )]
}

fn settings(run: &Run) -> Vec<Record> {
    let settings = run.settings();
    let rows = parameters().filter_map(|parameter| {
        let (_, value) = settings.show(parameter.name, run.modes).ok()?;
        let (setting, unit, vartype) = parameter.in_base_unit(value);
        let (reset, source) = settings.origin(parameter);
        Some(record! {
            name: parameter.name, setting: setting, unit: unit, vartype: vartype, source: source,
            context: if parameter.is_fixed() { "internal" } else { "user" },
            boot_val: parameter.in_base_unit(parameter.default).0,
            reset_val: parameter.in_base_unit(reset).0,
        })
    });
    rows.collect()
}
