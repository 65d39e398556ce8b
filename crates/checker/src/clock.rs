//! A time of day that is wrong, as `clock.c` arranges. It needs a C compiler.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

pub struct Clock {
    stem: PathBuf,
    offset: File,
}

impl Clock {
    /// Its files are named `stem`, with several extensions. It starts out right.
    pub fn build(stem: &Path) -> Result<Clock> {
        let [source, library] = ["c", "so"].map(|it| stem.with_extension(it));
        fs::write(&source, include_str!("clock.c"))?;
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC"]).arg(source).args(["-ldl", "-o"]).arg(library);
        ensure!(compiler.status().context("cannot run cc")?.success(), "cannot compile clock.c");
        let offset = File::create(stem.with_extension("offset"))?;
        let clock = Clock { stem: std::path::absolute(stem)?, offset };
        clock.set(0).map(|()| clock)
    }

    /// Puts it so many seconds ahead.
    pub fn set(&self, seconds: i64) -> Result<()> {
        Ok(self.offset.write_all_at(&seconds.to_ne_bytes(), 0)?)
    }

    /// Gives it to a command, and to the nodes which that starts.
    pub fn give_to<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        let [library, offset] = ["so", "offset"].map(|it| self.stem.with_extension(it));
        command.env("LD_PRELOAD", library).env("CLOCK_OFFSET", offset)
    }
}
