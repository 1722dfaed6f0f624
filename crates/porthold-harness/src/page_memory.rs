//! `page_node_memory`: a memory cgroup for each page node, which also bounds the kernel's page cache.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use porthold_cluster::Cluster;
use porthold_config::{ClusterConfig, Role};

const CGROUP_ROOT: &str = "/sys/fs/cgroup";

/// Dropping it removes the cgroups, which succeeds once their nodes have exited.
pub struct PageMemoryCgroups {
    /// The name and the cgroup of each page node.
    cgroups: Vec<(String, PathBuf)>,
    limit_file_name: &'static str,
    limit_bytes: u64,
}

impl PageMemoryCgroups {
    /// Creates the cgroups, with no process and no limit.
    pub fn create(config: &ClusterConfig, limit_bytes: u64) -> Result<Self> {
        let memberships = fs::read_to_string("/proc/self/cgroup")?;
        let (parent, limit_file_name) =
            locate_parent(&memberships).context("this process is in no memory cgroup")?;
        let mut created = Self { cgroups: Vec::new(), limit_file_name, limit_bytes };
        for node in config.list_nodes(Role::Page) {
            let id = rand::random::<u32>();
            let path = parent.join(format!("porthold-bench-{id:08x}-{}", node.name));
            fs::create_dir(&path).with_context(|| format!("cannot create {}", path.display()))?;
            created.cgroups.push((node.name.clone(), path.clone()));
            fs::metadata(path.join(limit_file_name))
                .with_context(|| format!("{} has no memory controller", path.display()))?;
        }
        Ok(created)
    }

    /// Moves the page nodes into their cgroups. Only the data that they cache from now on counts.
    pub async fn add_nodes(&self, cluster: &Cluster) -> Result<()> {
        let nodes = cluster.get_status().await;
        for (name, path) in &self.cgroups {
            let pid = nodes.iter().find(|node| node.name == *name).and_then(|node| node.pid);
            let pid = pid.with_context(|| format!("{name} is not running"))?;
            write_number(&path.join("cgroup.procs"), pid.into())?;
        }
        Ok(())
    }

    /// Sets the limit, and returns once the kernel has evicted the excess.
    pub fn apply_limit(&self) -> Result<()> {
        for (_, path) in &self.cgroups {
            write_number(&path.join(self.limit_file_name), self.limit_bytes)?;
        }
        Ok(())
    }
}

impl Drop for PageMemoryCgroups {
    fn drop(&mut self) {
        for (_, path) in &self.cgroups {
            fs::remove_dir(path).ok();
        }
    }
}

fn write_number(path: &Path, value: u64) -> Result<()> {
    fs::write(path, value.to_string())
        .with_context(|| format!("cannot write {value} to {}", path.display()))
}

/// Returns the directory for new memory cgroups, and the name of their limit's file, given the text
/// of `/proc/self/cgroup`.
fn locate_parent(memberships: &str) -> Option<(PathBuf, &'static str)> {
    let find_path =
        |prefix: &str| memberships.lines().find_map(|line| Some(line.split_once(prefix)?.1));
    if let Some(own_path) = find_path(":memory:/") {
        return Some((
            Path::new(CGROUP_ROOT).join("memory").join(own_path),
            "memory.limit_in_bytes",
        ));
    }
    // In version 2, only the root can have both processes and children with a controller.
    let own_path = Path::new(find_path("0::/")?);
    Some((Path::new(CGROUP_ROOT).join(own_path.parent().unwrap_or(own_path)), "memory.max"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn creates_children_in_version_1_and_siblings_in_version_2() {
        for (memberships, directory, file_name) in [
            ("4:memory:/a/b\n0::/c\n", "/sys/fs/cgroup/memory/a/b", "memory.limit_in_bytes"),
            ("0::/a/b\n", "/sys/fs/cgroup/a", "memory.max"),
            ("0::/\n", "/sys/fs/cgroup", "memory.max"),
        ] {
            assert_eq!(locate_parent(memberships), Some((directory.into(), file_name)));
        }
        assert_eq!(locate_parent("1:cpu:/\n"), None);
    }
}
