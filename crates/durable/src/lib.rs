//! Small files and folders that outlast a power cut.
//!
//! A file is written as a draft, synced, and renamed, and then its folder is synced. So a reader or a crash finds all of
//! the old contents or all of the new, and only the new once the call has returned.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::XattrFlags;
use rustix::io::Errno;

/// The permissions that a new file usually gets, before the umask.
const USUAL_MODE: u32 = 0o666;
const ACCESS_LIST: &str = "system.posix_acl_access";
/// Of any extended attribute.
const LIST_BYTES_MAX: usize = 64 << 10;

pub struct Contents<'a> {
    pub path: PathBuf,
    pub bytes: &'a [u8],
    /// A new file's permissions, before the umask. If they are narrower than usual, it matters who may read the file, so one
    /// that is replaced keeps its owner, group, permissions and access list.
    pub mode: u32,
}

/// Makes or replaces a file. Other links to it keep the old contents.
pub fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    write_together(&[Contents { path: path.into(), bytes, mode: USUAL_MODE }])
}

/// Replaces no file until all their drafts are synced, and then renames those in order, with no wait between.
pub fn write_together(files: &[Contents]) -> io::Result<()> {
    files.iter().try_for_each(Contents::write_draft)?;
    files.iter().try_for_each(|file| fs::rename(file.draft(), &file.path))?;
    files.iter().try_for_each(|file| sync_name(&file.path))
}

/// What a failed write may leave, until the next one.
pub fn draft_of(path: &Path) -> PathBuf {
    path.with_added_extension("new")
}

impl Contents<'_> {
    fn draft(&self) -> PathBuf {
        draft_of(&self.path)
    }

    fn write_draft(&self) -> io::Result<()> {
        // A draft that a crash has left would keep its permissions.
        let is_restricted = self.mode != USUAL_MODE;
        if is_restricted {
            _ = fs::remove_file(self.draft());
        }
        let draft = File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .create_new(is_restricted)
            .mode(self.mode)
            .open(self.draft())?;
        if is_restricted && let Ok(old) = fs::metadata(&self.path) {
            keep_readers(&draft, &old, access_list(&self.path)?)?;
        }
        fill(draft, self.bytes)
    }
}

fn access_list(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let mut list = vec![0; LIST_BYTES_MAX];
    match rustix::fs::getxattr(path, ACCESS_LIST, &mut list[..]) {
        Ok(length) => Ok(Some(list[..length].into())),
        Err(Errno::NODATA | Errno::NOTSUP) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// It takes the place of any that the file has inherited from its folder.
fn set_access_list(file: &File, list: Option<Vec<u8>>) -> io::Result<()> {
    match list {
        Some(list) => Ok(rustix::fs::fsetxattr(file, ACCESS_LIST, &list, XattrFlags::empty())?),
        None => match rustix::fs::fremovexattr(file, ACCESS_LIST) {
            Err(Errno::NODATA | Errno::NOTSUP) => Ok(()),
            removed => Ok(removed?),
        },
    }
}

fn keep_readers(draft: &File, old: &Metadata, list: Option<Vec<u8>>) -> io::Result<()> {
    match fchown(draft, Some(old.uid()), Some(old.gid())) {
        // Beside a list, a mode's bits for the group are the most that the list's entries may do.
        Ok(()) => set_access_list(draft, list).and_then(|()| draft.set_permissions(old.permissions())),
        // Only root can give a file away. Under another group, the old permissions would let others in.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
        Err(error) => Err(error),
    }
}

/// For a file whose reader takes a torn one for none. It renames nothing, so it may precede a rename in a step that is repeated.
pub fn write_in_place(path: &Path, bytes: &[u8]) -> io::Result<()> {
    fill(File::create(path)?, bytes)?;
    sync_name(path)
}

fn fill(mut file: File, bytes: &[u8]) -> io::Result<()> {
    file.write_all(bytes)?;
    file.sync_all()
}

/// Makes a folder, and any above it. One that exists is synced too, since an earlier try may have got no further.
pub fn create_folder(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    if let Some(parent) = path.parent().filter(|parent| !parent.exists()) {
        create_folder(parent)?;
    }
    fs::create_dir_all(&path)?;
    sync_name(&path)
}

/// Makes the names in a folder durable.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Makes the name of a file or folder durable.
pub fn sync_name(path: &Path) -> io::Result<()> {
    match std::path::absolute(path)?.parent().map_or(Ok(()), sync_folder) {
        // A folder that may not be read cannot be synced alone.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => rustix::fs::sync(),
        synced => synced?,
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What `setfacl -m u:4001:r` makes of the mode 0600: the owner, that user, the group, the mask and others.
    fn list_with_a_reader() -> Vec<u8> {
        let entries: [(u16, u16, u32); 5] = [(1, 6, !0), (2, 4, 4001), (4, 0, !0), (16, 4, !0), (32, 0, !0)];
        let bytes = entries
            .map(|(tag, may, id)| [&tag.to_le_bytes()[..], &may.to_le_bytes(), &id.to_le_bytes()].concat());
        [&2u32.to_le_bytes()[..], &bytes.concat()].concat()
    }

    #[test]
    fn a_restricted_file_keeps_its_access_list_and_inherits_none() {
        let folder = tempfile::tempdir().unwrap();
        let paths = ["listed.key", "plain.key"].map(|name| folder.path().join(name));
        let write = || write_together(&paths.clone().map(|path| Contents { path, bytes: b"", mode: 0o600 }));
        write().unwrap();
        let (list, flags) = (list_with_a_reader(), XattrFlags::empty());
        rustix::fs::setxattr(&paths[0], ACCESS_LIST, &list, flags).unwrap();
        rustix::fs::setxattr(folder.path(), "system.posix_acl_default", &list, flags).unwrap();
        write().unwrap();
        assert_eq!(paths.map(|path| access_list(&path).unwrap()), [Some(list), None]);
    }

    #[test]
    fn no_file_is_replaced_unless_all_can_be() {
        let folder = tempfile::tempdir().unwrap();
        let paths = ["tls.key", "tls.crt"].map(|name| folder.path().join(name));
        let write = |bytes| write_together(&paths.clone().map(|path| Contents { path, bytes, mode: 0o600 }));
        fs::write(folder.path().join("tls.key.new"), "left by a crash").unwrap();
        write(b"old").unwrap();
        fs::create_dir(folder.path().join("tls.crt.new")).unwrap();
        write(b"new").unwrap_err();
        assert_eq!(paths.map(|path| fs::read(path).unwrap()), [b"old"; 2]);
    }
}
