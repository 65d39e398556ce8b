//! Waiting for a cluster to get somewhere, and telling the operator how far it is.

use std::io::IsTerminal;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use indicatif::{ProgressBar, ProgressStyle};

/// How often a line is written when there is no terminal to redraw.
const LINE_EVERY: Duration = Duration::from_secs(2);
const OBSTACLES_SHOWN: usize = 3;
const OBSTACLES_REPORTED: usize = 20;

/// The time that a whole command has left.
#[derive(Clone, Copy)]
pub struct Deadline(Instant);

impl Deadline {
    pub fn after(timeout: Duration) -> Deadline {
        Deadline(Instant::now() + timeout)
    }

    pub fn left(self) -> Duration {
        self.0.saturating_duration_since(Instant::now())
    }

    pub fn has_passed(self) -> bool {
        Instant::now() >= self.0
    }

    /// Looks, at least once, until `look` finds no obstacle.
    pub fn wait(self, doing: &str, mut look: impl FnMut() -> Result<Vec<String>>) -> Result<()> {
        let style = ProgressStyle::with_template("{spinner} {elapsed:>3} {wide_msg}")?;
        let spinner = ProgressBar::new_spinner().with_style(style);
        let began = Instant::now();
        let mut last_line = began;
        loop {
            let looked = Instant::now();
            let obstacles = look()?;
            if obstacles.is_empty() {
                return Ok(());
            }
            if self.has_passed() {
                let left = abridge(&obstacles, OBSTACLES_REPORTED, "\n  ");
                bail!("ran out of time while {doing}:\n  {left}");
            }
            let message = format!("{doing}: {}", abridge(&obstacles, OBSTACLES_SHOWN, "; "));
            if std::io::stderr().is_terminal() {
                spinner.set_message(message);
                spinner.tick();
            } else if last_line.elapsed() >= LINE_EVERY {
                last_line = Instant::now();
                eprintln!("{:4} s  {message}", began.elapsed().as_secs());
            }
            // Eager at first. Later, and in a big cluster, looking must not slow what it looks at.
            let pause = (began.elapsed() / 10).max(looked.elapsed());
            let pause = pause.clamp(Duration::from_millis(20), Duration::from_secs(1));
            std::thread::sleep(pause.min(self.0 - Instant::now()));
        }
    }
}

fn abridge(obstacles: &[String], shown: usize, separator: &str) -> String {
    match obstacles.split_at_checked(shown) {
        Some((first, rest)) if !rest.is_empty() => {
            format!("{}{separator}and {} more", first.join(separator), rest.len())
        }
        _ => obstacles.join(separator),
    }
}
