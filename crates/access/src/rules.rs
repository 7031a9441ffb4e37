//! What each role may do.

use tessera_model::{Key, RequestView, Span};

use crate::{Identity, Role};

/// What a call needs that touches no key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Privilege {
    /// Learn where the nodes and ranges are, and read the nodes' metrics.
    Locate,
    /// See the console, the map without its secrets, and the nodes' reports without their keys.
    Watch,
    /// See the whole map, and what nodes are working on, which shows anyone's keys.
    Inspect,
    /// Found a cluster, or change its map.
    Administer,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Denied(pub String);

impl Identity {
    pub fn may(&self, privilege: Privilege) -> Result<(), Denied> {
        match (privilege, self.role) {
            (Privilege::Locate, _) | (_, Role::Admin) | (Privilege::Inspect, Role::Node) => Ok(()),
            (Privilege::Watch, Role::Watch | Role::Node) => Ok(()),
            (Privilege::Watch, _) => {
                Err(self.denied("inspect the cluster; use an admin's certificate, or one for watching"))
            }
            (Privilege::Inspect, _) => Err(self.denied("inspect the cluster; use an admin's certificate")),
            (Privilege::Administer, _) => Err(self.denied("change the cluster; use an admin's certificate")),
        }
    }

    /// A guard tells of its key as a read does, and an outcome belongs to its home key.
    pub fn may_send(&self, request: &RequestView) -> Result<(), Denied> {
        let writes = match request {
            RequestView::Transact(id, _) => id.is_some(),
            RequestView::Close(_) => true,
            RequestView::Peek(_) => false,
        };
        match self.role {
            Role::Admin => return Ok(()),
            Role::Node | Role::Feed | Role::Watch => {
                return Err(self.denied("read or write keys; use a client's certificate"));
            }
            Role::ReadOnly if writes => {
                return Err(self.denied("write, or close an outcome; use a read-write certificate"));
            }
            Role::ReadWrite | Role::ReadOnly => {}
        }
        let keyed = request.steps().iter().filter(|step| step.action.has_cell());
        let mut keys = keyed.map(|step| step.key).chain(request.id().map(|id| id.home));
        if let Some(key) = keys.find(|key| !self.prefixes.iter().any(|prefix| key.starts_with(prefix))) {
            return Err(self.outside(&format!("use the key {:?}", Key::new(key))));
        }
        request.steps().iter().try_for_each(|step| match step.action.scan() {
            Some(scan) if !self.covers(&scan.span) => {
                Err(self.outside(&format!("scan from {:?} to {:?}", scan.span.start, scan.span.end)))
            }
            _ => Ok(()),
        })
    }

    /// Whether it may read this key, and so all that begin with it.
    pub fn can_read(&self, key: &[u8]) -> bool {
        match self.role {
            Role::Admin => true,
            Role::ReadWrite | Role::ReadOnly => self.prefixes.iter().any(|prefix| key.starts_with(prefix)),
            Role::Node | Role::Feed | Role::Watch => false,
        }
    }

    /// A wider feed is refused, as a wider scan is.
    pub fn may_follow(&self, prefix: &Key) -> Result<(), Denied> {
        match self.can_read(prefix) {
            true => Ok(()),
            false if prefix.is_empty() => Err(self.outside("follow the feed of all keys")),
            false => Err(self.outside(&format!("follow the feed of {prefix:?}"))),
        }
    }

    /// A wider scan is refused and not narrowed, since its answer would say that other keys are absent.
    fn covers(&self, span: &Span) -> bool {
        let within = |prefix: &Key| span.start.starts_with(prefix) && span.end <= Span::of_prefix(prefix).end;
        span.is_empty() || self.prefixes.iter().any(within)
    }

    #[cold]
    fn outside(&self, action: &str) -> Denied {
        self.denied(&format!("{action}; its certificate has the prefixes {:?}", self.prefixes))
    }

    #[cold]
    fn denied(&self, action: &str) -> Denied {
        Denied(format!("{self} may not {action}"))
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    /// Every string of up to three of these bytes.
    fn strings() -> Vec<Key> {
        let longer = |shorter: &Vec<Vec<u8>>| {
            let extend = |start: &Vec<u8>| [0, 1, 2, 0xFE, 0xFF].map(|byte| [&start[..], &[byte]].concat());
            Some(shorter.iter().flat_map(extend).collect())
        };
        let all = std::iter::successors(Some(vec![vec![]]), longer).take(4).flatten().map(Key::new);
        all.filter(|key| *key <= Span::data().end).collect()
    }

    #[test]
    fn no_allowed_scan_reaches_beyond_its_prefix() {
        let keys = strings();
        let short = || keys.iter().filter(|key| key.len() <= 2);
        for prefix in short() {
            let prefixes = vec![prefix.clone()];
            let client =
                Identity { name: "c".into(), role: Role::ReadOnly, prefixes, expires: SystemTime::now() };
            for (start, end) in short().flat_map(|start| short().map(move |end| (start, end))) {
                let span = Span { start: start.clone(), end: end.clone() };
                let inside = keys.iter().filter(|key| span.contains(key)).all(|key| key.starts_with(prefix));
                assert!(inside || !client.covers(&span), "{prefix:?} {span:?}");
            }
            assert!(client.covers(&Span::of_prefix(prefix)));
        }
    }
}
