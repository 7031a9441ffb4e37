//! How much memory the process may take: the least of the machine's, and the limits of all its control groups.

use std::fs;
use std::path::{Path, PathBuf};

/// Of version 2, where `high` slows a process to a crawl, and of version 1.
const LIMIT_FILES: [&str; 3] = ["memory.max", "memory.high", "memory.limit_in_bytes"];

pub fn limit_bytes() -> Option<u64> {
    limit_by(|path| fs::read_to_string(path).unwrap_or_default())
}

fn limit_by(read: impl Fn(&Path) -> String) -> Option<u64> {
    let machine = field(&read("/proc/meminfo".as_ref()), "MemTotal:").map(|kib| kib << 10);
    let groups = groups(&read("/proc/self/cgroup".as_ref()), &read("/proc/self/mountinfo".as_ref()));
    let limits = groups.iter().flat_map(|group| {
        // Version 1 also tells of the groups above, which a container cannot see.
        let inherited = field(&read(&group.join("memory.stat")), "hierarchical_memory_limit ");
        LIMIT_FILES.map(|file| read(&group.join(file)).trim().parse().ok()).into_iter().chain([inherited])
    });
    limits.chain([machine]).flatten().min()
}

fn field(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
}

/// The folders of the process's groups, and of those above them.
fn groups(memberships: &str, mounts: &str) -> Vec<PathBuf> {
    let names_memory = |list: &str| list.split(',').any(|name| name == "memory");
    let mut folders = vec![];
    for (controllers, path) in memberships.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'))
    {
        let usual = match controllers {
            "" => "/sys/fs/cgroup",
            _ if names_memory(controllers) => "/sys/fs/cgroup/memory",
            _ => continue,
        };
        let mounted = mounts.lines().filter_map(|line| match Vec::from_iter(line.split(' '))[..] {
            [_, _, _, root, place, .., "cgroup2", _, _] if controllers.is_empty() => Some((root, place)),
            [_, _, _, root, place, .., "cgroup", _, options]
                if !controllers.is_empty() && names_memory(options) =>
            {
                Some((root, place))
            }
            _ => None,
        });
        for (root, place) in mounted.chain([("/", usual)]) {
            let below = Path::new(path).strip_prefix(root).unwrap_or("".as_ref());
            folders.extend(below.ancestors().map(|group| Path::new(place).join(group)));
        }
    }
    folders
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit(membership: &str, mount: &str, files: &[(&str, &str)]) -> Option<u64> {
        let own = [
            ("/proc/meminfo", "MemTotal:   8 kB\nMemFree: 1 kB"),
            ("/proc/self/cgroup", membership),
            ("/proc/self/mountinfo", mount),
        ];
        limit_by(|path| {
            own.iter().chain(files).find(|file| path == Path::new(file.0)).map_or("", |file| file.1).into()
        })
    }

    #[test]
    fn the_least_limit_counts_wherever_it_is() {
        let mount = "1 2 0:3 / /groups rw shared:4 - cgroup2 cgroup2 rw";
        let (own, pod) = (("/groups/pod/node/memory.max", "max\n"), ("/groups/pod/memory.max", "500\n"));
        assert_eq!(limit("0::/pod/node", mount, &[own, ("/groups/other/memory.max", "1")]), Some(8192));
        assert_eq!(limit("0::/pod/node", mount, &[own, pod]), Some(500));
        assert_eq!(limit("0::/pod/node", mount, &[pod, ("/groups/pod/node/memory.high", "400")]), Some(400));
        assert_eq!(limit("0::/", mount, &[("/groups/memory.max", "300")]), Some(300));
    }

    #[test]
    fn a_container_of_version_1_sees_only_part_of_its_path() {
        let mount = "1 2 0:3 /docker/a /m ro - cgroup cgroup rw,cpu,memory";
        let within = |file| limit("5:pids:/x\n4:cpu,memory:/docker/a/b\n0::/", mount, &[file]);
        assert_eq!(within(("/m/memory.limit_in_bytes", "9223372036854771712")), Some(8192));
        assert_eq!(within(("/m/b/memory.limit_in_bytes", "700")), Some(700));
        assert_eq!(within(("/m/memory.stat", "cache 1\nhierarchical_memory_limit 600")), Some(600));
    }
}
