//! A slot may outlast the rows that it was loaded from.

use tessera_protocol::report::Event;

use super::*;

/// 3 has missed a write, and loads the old row for an attempt that only it hears of. That attempt keeps
/// the slot while 3 takes a copy, and until the next write has found it.
#[test]
fn a_copy_voids_the_rows_that_were_loaded_before_it() {
    let mut cluster = Script::with(Plan { backlog_bytes: 0, ..plan(&[&[1, 2, 3]]) });
    cluster.run_for(ms(10));
    let apart = cluster.cut(&[3], &[1, 2]);
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING);
    let ignorance = cluster.withhold(5, &[1, 2], nothing);
    cluster.append(5, &["k0"]);
    cluster.run_for(ms(1));
    cluster.lift(apart);
    cluster.run_until(|cluster| cluster.count(Event::CopyInstalled) == 1);
    let next = cluster.append(3, &["k0"]);
    cluster.run_for(ms(1));
    cluster.lift(ignorance);
    assert!(cluster.await_reply(next).is_ok());
    assert!(cluster.read(3, "k0").starts_with("1,"));
    cluster.finish();
}
