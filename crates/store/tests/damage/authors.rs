//! The journal names only its last incarnations, so the store must note the authors of tables that were given up.

use super::given_up::{INCARNATIONS_MAX, Node};
use super::*;

/// A file in the folder's place stands for a folder that cannot be listed.
#[test]
fn rows_come_back_though_the_folder_with_their_tables_was_hidden_for_many_starts() {
    let mut node = Node::new();
    let outage = node.hide("MANIFEST", b"short");
    node.start();
    let [shelf, aside] = ["damaged", "aside"].map(|name| node.disk.folder.path().join(name));
    fs::rename(&shelf, &aside).unwrap();
    fs::write(&shelf, []).unwrap();
    (0..=INCARNATIONS_MAX).for_each(|_| node.start());
    fs::remove_file(&shelf).unwrap();
    fs::rename(&aside, &shelf).unwrap();
    drop(outage);
    node.start();
    assert!(!node.has_lost_rows(), "its rows stay lost");
}
