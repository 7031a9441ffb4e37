//! Folders that were put together from parts of others.

use std::collections::BTreeMap;

use tessera_protocol::disk::{StoreBatch, StoreEdit};

use super::*;

/// A machine that is set back with its memory goes on in the same incarnation, so its two histories have one author.
#[tokio::test]
async fn a_store_from_another_history_of_the_same_incarnation_is_refused() {
    let mut cluster = Cluster::found().await;
    cluster.stop().await;
    let options = cluster.options[2].clone();
    let place = options.data_dir.join("current/store");
    let open = || tessera_store::Store::open(&place, &options.resources.store).unwrap();
    while open().reach().unwrap() == Position(0) {
        cluster.live_again(2).await;
    }
    let reach = open().reach().unwrap();
    let author = open().authors().of(reach).unwrap();
    let hash = open().origin().unwrap().hashes[&reach];

    // In the other history, the same batches wrote other rows.
    fs::remove_dir_all(&place).unwrap();
    let other = open();
    other.sign(author);
    other.note_hash(reach, hash.next());
    let edits = vec![StoreEdit::Clear(Span::data())];
    other.write(&[StoreBatch { position: reach, edits }]).unwrap();
    other.flush().unwrap();
    assert_eq!(other.reach().unwrap(), reach);
    drop(other);

    let (node, running) = start(options.clone()).unwrap();
    let mut end = std::pin::pin!(running.wait());
    let end = tokio::select! {
        end = &mut end => end,
        _ = eventually(async || node.report().await.id) => {
            node.shut_down();
            end.await
        }
    };
    let error = end.expect_err("the store was taken for the journal's own");
    assert!(matches!(error, Error::Mismatched(_)), "{error}");
}

fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let of = |path: PathBuf| match path.is_dir() {
        true => contents(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    fs::read_dir(folder).unwrap().flat_map(|entry| of(entry.unwrap().path())).collect()
}

#[tokio::test]
async fn a_folder_with_another_nodes_store_is_refused_before_any_of_its_files_is_changed() {
    let mut cluster = Cluster::found().await;
    cluster.stop().await;
    let [theirs, _, own] = [0, 1, 2].map(|node| cluster.options[node].data_dir.join("current"));
    fs::remove_dir_all(own.join("store")).unwrap();
    copy_folder(&theirs.join("store"), &own.join("store"));
    let before = contents(&own);
    let (_node, running) = start(cluster.options[2].clone()).unwrap();
    let end = tokio::time::timeout(Duration::from_secs(60), running.wait()).await;
    assert!(matches!(end, Ok(Err(Error::Mismatched(_)))), "{end:?}");
    assert!(contents(&own) == before, "the folder was changed");
}

#[tokio::test]
async fn a_folder_with_another_nodes_journal_is_left_as_it_is_whichever_store_it_has() {
    let mut cluster = Cluster::found().await;
    cluster.stop().await;
    let [theirs, _, own] = [0, 1, 2].map(|node| cluster.options[node].data_dir.join("current"));
    let check_refuses = async || {
        let before = contents(&own);
        let (_node, running) = start(cluster.options[2].clone()).unwrap();
        let end = tokio::time::timeout(Duration::from_secs(60), running.wait()).await;
        assert_eq!(end.unwrap().unwrap_err().exit_code(), 65);
        assert!(contents(&own) == before, "the folder was changed");
    };
    fs::remove_dir_all(own.join("journal")).unwrap();
    copy_folder(&theirs.join("journal"), &own.join("journal"));
    check_refuses().await;
    fs::remove_dir_all(own.join("store")).unwrap();
    check_refuses().await;
    copy_folder(&theirs.join("store"), &own.join("store"));
    check_refuses().await;
}
