//! The module structure of the crate.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

fn read_sources(path: &Path) -> String {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| read_sources(&entry.unwrap().path())).collect(),
        Err(_) => std::fs::read_to_string(path).unwrap(),
    }
}

/// A module and its submodules count as one.
#[test]
fn modules_have_no_import_cycle() {
    let mut imports = BTreeMap::<String, BTreeSet<String>>::new();
    for entry in std::fs::read_dir("src").unwrap() {
        let path = entry.unwrap().path();
        let (module, source) = (path.file_stem().unwrap().to_str().unwrap(), read_sources(&path));
        let parse_name = |text: &str| text.split([':', ';']).next().unwrap().to_owned();
        let names = source.split("crate::").skip(1).map(parse_name).filter(|name| name != module);
        imports.entry(module.to_owned()).or_default().extend(names);
    }
    assert!(imports["root"].contains("leaf"));
    while let Some((module, _)) =
        imports.iter().find(|(_, names)| !names.iter().any(|name| imports.contains_key(name)))
    {
        imports.remove(&module.clone());
    }
    assert!(imports.is_empty(), "these modules are in an import cycle or depend on one: {imports:?}");
}
