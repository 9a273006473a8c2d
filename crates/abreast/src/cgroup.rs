//! The memory limit that a container or a systemd unit sets.

use std::path::Path;

/// The lowest limit of this process's control group and those above it, under cgroup v1 or v2.
/// `read` gives a file's text.
pub(crate) fn memory_limit(read: impl Fn(&Path) -> Option<String>) -> Option<u64> {
    let groups = read(Path::new("/proc/self/cgroup"))?;
    let limit_of = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (mount, files): (_, &[_]) = match controllers {
            "" => ("/sys/fs/cgroup", &["memory.max", "memory.high"]),
            _ if controllers.split(',').any(|name| name == "memory") => {
                ("/sys/fs/cgroup/memory", &["memory.limit_in_bytes"])
            }
            _ => return None,
        };
        // A container may see its own group at the mount's top, which is the last of these.
        let folders = Path::new(group).ancestors().map(|group| Path::new(mount).join(group));
        let paths = folders.flat_map(|folder| files.iter().map(move |file| folder.join(file)));
        paths.filter_map(|path| read(&path)?.trim().parse::<u64>().ok()).min()
    };
    groups.lines().filter_map(limit_of).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit(groups: &str, files: &[(&str, &str)]) -> Option<u64> {
        memory_limit(|path| {
            let Ok(path) = path.strip_prefix("/sys/fs/cgroup") else { return Some(groups.into()) };
            let found = files.iter().find(|(name, _)| path == Path::new(name));
            found.map(|(_, text)| format!("{text}\n"))
        })
    }

    #[test]
    fn the_lowest_limit_at_or_above_the_own_group_counts() {
        assert_eq!(limit("0::/", &[("memory.max", "5")]), Some(5));
        assert_eq!(limit("0::/a", &[("a/memory.max", "max"), ("b/memory.max", "5")]), None);
        assert_eq!(limit("0::/a/b", &[("a/b/memory.max", "9"), ("a/memory.max", "5")]), Some(5));
        assert_eq!(limit("0::/a", &[("a/memory.max", "9"), ("a/memory.high", "5")]), Some(5));
        let v1 = "5:cpu:/other\n4:memory:/docker/a\n0::/";
        assert_eq!(limit(v1, &[("memory/docker/a/memory.limit_in_bytes", "5")]), Some(5));
        assert_eq!(limit(v1, &[("memory/memory.limit_in_bytes", "5")]), Some(5));
        assert_eq!(limit(v1, &[("memory/other/memory.limit_in_bytes", "5")]), None);
    }
}
