//! The memory that this process's control groups allow it, as in a container or under systemd.

use std::fs;
use std::path::{Path, PathBuf};

use procfs_core::process::MountInfo;
use procfs_core::{FromRead, ProcessCGroup, ProcessCGroups};

/// Above `memory.high` the kernel kills nothing, but throttles a node until it is failed over.
const LIMIT_FILES: [&str; 3] = ["memory.max", "memory.high", "memory.limit_in_bytes"];

pub fn memory_limit() -> Option<u64> {
    let read = |path| Some(String::from_utf8_lossy(&fs::read(path).ok()?).into_owned());
    lowest_limit(&read("/proc/self/cgroup")?, &read("/proc/self/mountinfo")?)
}

/// A group is bound by the limits of all its ancestors too.
fn lowest_limit(groups: &str, mounts: &str) -> Option<u64> {
    let ProcessCGroups(groups) = ProcessCGroups::from_read(groups.as_bytes()).ok()?;
    let lowest_under = |mount: MountInfo| {
        let own = groups.iter().find_map(|group| directory_of(group, &mount))?;
        let visible = own.ancestors().take_while(|it| it.starts_with(&mount.mount_point));
        visible.filter_map(limit_in).min()
    };
    mounts.lines().filter_map(|line| MountInfo::from_line(line).ok()).filter_map(lowest_under).min()
}

/// A container may have only its own part of the hierarchy mounted.
fn directory_of(group: &ProcessCGroup, mount: &MountInfo) -> Option<PathBuf> {
    let is_its_hierarchy = match mount.fs_type.as_str() {
        "cgroup2" => group.hierarchy == 0,
        "cgroup" => {
            mount.super_options.contains_key("memory")
                && group.controllers.iter().any(|it| it == "memory")
        }
        _ => false,
    };
    let below_root = Path::new(&group.pathname).strip_prefix(&mount.root).ok()?;
    is_its_hierarchy.then(|| mount.mount_point.join(below_root))
}

fn limit_in(directory: &Path) -> Option<u64> {
    let read = |name| fs::read_to_string(directory.join(name)).unwrap_or_default();
    // Version 1 also tells of the ancestors that are not mounted.
    let statistics = read("memory.stat");
    let inherited = statistics.lines().find_map(|it| it.strip_prefix("hierarchical_memory_limit"));
    let own = LIMIT_FILES.map(read);
    own.iter().map(String::as_str).chain(inherited).filter_map(|it| it.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With these files in a hierarchy, of which `root` is mounted.
    fn limit(groups: &str, root: &str, kind: &str, files: &[(&str, &str)]) -> Option<u64> {
        let mount = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = mount.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, format!("{text}\n")).unwrap();
        }
        let at = mount.path().display();
        lowest_limit(
            groups,
            &format!("1 0 8:1 / / rw - ext4 sda rw\n2 1 0:2 {root} {at} rw - {kind}\n"),
        )
    }

    #[test]
    fn version_2_takes_the_lowest_of_both_limits_in_a_group_and_its_ancestors() {
        let with = |files| limit("0::/slice/unit\n", "/", "cgroup2 cgroup2 rw", files);
        assert_eq!(with(&[("slice/unit/memory.max", "max"), ("other/memory.max", "1")]), None);
        assert_eq!(
            with(&[("slice/unit/memory.max", "9"), ("slice/unit/memory.high", "7")]),
            Some(7)
        );
        assert_eq!(with(&[("slice/unit/memory.max", "9"), ("slice/memory.max", "5")]), Some(5));
        assert_eq!(limit("0::/\n", "/", "cgroup2 cgroup2 rw", &[("memory.max", "3")]), Some(3));
    }

    #[test]
    fn version_1_is_read_on_a_host_and_in_a_container() {
        let (groups, kind) =
            ("5:cpu:/other\n4:memory:/pods/one\n0::/\n", "cgroup cgroup rw,memory");
        let host = [("pods/one/memory.limit_in_bytes", "9"), ("other/memory.limit_in_bytes", "1")];
        assert_eq!(limit(groups, "/", kind, &host), Some(9));
        let own =
            [("memory.limit_in_bytes", "9"), ("memory.stat", "rss 1\nhierarchical_memory_limit 6")];
        assert_eq!(limit(groups, "/pods/one", kind, &own[..1]), Some(9));
        assert_eq!(limit(groups, "/pods/one", kind, &own), Some(6));
    }
}
