//! Finds a workload's files, among those built into the binary or on disk.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use include_dir::{Dir, include_dir};
use path_clean::PathClean;

static BUILT_IN: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../examples");

/// The directories in which a file is looked for, in order.
pub struct Files(Vec<PathBuf>);

impl Files {
    pub fn at(directory: impl Into<PathBuf>) -> Self {
        Self(vec![directory.into()])
    }

    pub fn fall_back_on(&mut self, directory: &str) {
        self.0.push(directory.into());
    }

    pub fn read(&self, name: &str) -> Result<String> {
        let read = |dir: &Path| match BUILT_IN.get_dir(dir) {
            Some(_) => Some(BUILT_IN.get_file(dir.join(name).clean())?.contents_utf8()?.to_owned()),
            None => std::fs::read_to_string(dir.join(name)).ok(),
        };
        let found = self.0.iter().find_map(|dir| read(dir));
        found.with_context(|| format!("could not read {}", self.0[0].join(name).display()))
    }

    /// The built-in directories that hold a file of this name.
    pub fn built_in_with(file: &str) -> impl Iterator<Item = String> {
        let found = BUILT_IN.dirs().filter(move |dir| BUILT_IN.contains(dir.path().join(file)));
        found.map(|dir| dir.path().display().to_string())
    }

    pub fn directories_in(parent: &Path) -> Vec<String> {
        let paths: Vec<PathBuf> = match BUILT_IN.get_dir(parent) {
            Some(dir) => dir.dirs().map(|dir| dir.path().into()).collect(),
            None => parent.read_dir().into_iter().flatten().flatten().map(|it| it.path()).collect(),
        };
        let names = paths.iter().filter_map(|path| Some(path.file_name()?.to_str()?.to_owned()));
        let mut names: Vec<_> = names.collect();
        names.sort();
        names
    }
}
