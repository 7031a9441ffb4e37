//! A crash leaves an unsealed copy as it was at its last checkpoint.

use super::*;

const COPY: CopyId = CopyId(1);

fn checkpoint(chunks: u64) -> BulkWork {
    BulkWork::Checkpoint { copy: COPY, chunks, note: postcard::from_bytes(&[0; 64]).unwrap() }
}

fn is_kept_through_a_crash(node: &mut Node) -> bool {
    node.crash();
    let is_kept = node.store.take_unfinished_copies().iter().any(|(_, note)| note.is_some());
    assert_eq!(node.staged_copies(), usize::from(is_kept));
    is_kept
}

fn with_a_chunk() -> Node {
    let mut node = Node::new();
    node.apply(vec![Edit::Write(put_numbered(0..100, b"row"))]);
    node.bulk(BulkWork::StageChunk(COPY, node.chunk(&Span::data(), None, 1000).0));
    node
}

#[test]
fn a_copy_that_goes_on_from_checkpoints_has_the_rows_of_its_source() {
    let mut resumptions = 0;
    for seed in 0..8 {
        let (random, model) = (&mut Rng::with_seed(seed), &mut Model::new());
        let (mut source, mut receiver) = (Node::new(), Node::new());
        (0..10).for_each(|_| source.apply(vec![Edit::Write(draw_writes(random, &cells(), model))]));
        let (mut cursor, mut chunks, mut bookmark, mut since) = (None, 0, None, vec![]);
        loop {
            let (rows, next) = source.chunk(&Span::data(), cursor, random.usize(..3000));
            receiver.bulk(BulkWork::StageChunk(COPY, rows));
            (cursor, chunks) = (next, chunks + 1);
            let writes = draw_writes(random, &cells(), model);
            source.apply(vec![Edit::Write(writes.clone())]);
            since.push(writes.within(&Span::data()));
            receiver.bulk(BulkWork::StageTail(COPY, vec![writes.within(&Span::data())]));
            match random.u8(..4) {
                _ if cursor.is_none() => break,
                0 | 1 => {
                    receiver.bulk(checkpoint(chunks));
                    (bookmark, since) = (cursor.clone(), vec![]);
                }
                2 => {
                    assert_eq!(is_kept_through_a_crash(&mut receiver), bookmark.is_some());
                    resumptions += usize::from(bookmark.is_some());
                    (cursor, chunks) = (bookmark.clone(), 0);
                    receiver.bulk(BulkWork::StageTail(COPY, since.clone()));
                }
                _ => {}
            }
        }
        receiver.bulk(BulkWork::Confine(COPY, Span::data()));
        receiver.bulk(BulkWork::Seal(COPY));
        receiver.apply(vec![Edit::Install(COPY, Span::data())]);
        model.retain(|cell, _| Span::data().contains(cell.key()));
        check(&receiver, model, random);
    }
    assert!(resumptions >= 8, "{resumptions}");
}

#[test]
fn no_checkpoint_follows_a_chunk_that_was_refused() {
    let mut node = with_a_chunk();
    node.store.bulk(BulkWork::StageChunk(COPY, Opaque::new("damaged"))).unwrap_err();
    node.bulk(checkpoint(2));
    assert!(!is_kept_through_a_crash(&mut node));
}

#[test]
fn a_seal_ends_the_checkpoint() {
    let mut node = with_a_chunk();
    node.bulk(checkpoint(1));
    assert!(is_kept_through_a_crash(&mut node) && is_kept_through_a_crash(&mut node));
    node.bulk(BulkWork::Seal(COPY));
    assert!(!is_kept_through_a_crash(&mut node));
}

#[test]
fn a_full_disk_keeps_no_unfinished_copy() {
    let mut node = with_a_chunk();
    node.bulk(checkpoint(1));
    node.options.reserve_bytes = 1 << 60;
    assert!(!is_kept_through_a_crash(&mut node));
}

#[test]
fn a_table_that_goes_bad_after_its_checkpoint_has_the_copy_refused() {
    let mut node = with_a_chunk();
    node.bulk(checkpoint(1));
    let table = node.folder.path().join(format!("staged/{COPY}/1.sst"));
    let mut bytes = fs::read(&table).unwrap();
    bytes[20] ^= 1;
    fs::write(table, bytes).unwrap();
    assert!(is_kept_through_a_crash(&mut node));
    assert!(matches!(node.store.bulk(BulkWork::Confine(COPY, Span::data())), Err(Error::BadCopy(_))));
}
