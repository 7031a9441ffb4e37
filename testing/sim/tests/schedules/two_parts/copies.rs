//! One replica has a wrong row, every node is up, and the range changes.

use tessera_map::SettingsChange;

use super::*;

/// The replicas were 1, 2 and 3. Returns how many were outvoted before the row was used, at each version.
fn makes_no_money(change: impl Fn(&mut Script)) -> [u64; 3] {
    let play = |versions, wrong| {
        let mut cluster = with_a_wrong_balance_at(versions, wrong);
        (1..=OPERATOR).for_each(|machine| cluster.expect_to_differ(machine));
        // The wrong row is not on the first page.
        for batch in 0..12 {
            let put = |row| Operation::Put(Key::new(format!("k0/{batch}.{row}")), Value::new("0"));
            let call = cluster.write(11, vec![], (0..100).map(put).collect());
            assert_eq!(verdict(&mut cluster, call), COMMITTED);
        }
        change(&mut cluster);
        cluster.run_for(FORGETTING * 5);
        assert_eq!(cluster.map().moving().count(), 0);
        let outvoted = cluster.count(Event::Outvoted);
        // Whoever has the wrong row answers first.
        for machine in (1..=OPERATOR)
            .filter(|&it| cluster.stored_value(it, PAYER).as_deref() == Some("10"))
            .collect::<Vec<_>>()
        {
            cluster.delay(machine, ms(3));
        }
        assert_eq!(pay(&mut cluster, 11, PAYEE, 50), DECLINED, "a copy has seconded its source");
        outvoted
    };
    SERVED.map(|versions| (1..=3).map(|wrong| play(versions, wrong)).sum())
}

#[test]
fn a_move_or_a_split_makes_no_money_and_compares_nothing() {
    assert_eq!(makes_no_money(|cluster| move_range(cluster, 1, 3, 7)), [0; 3]);
    assert_eq!(makes_no_money(|cluster| cluster.propose(OPERATOR, Change::Split(Key::new("k0/a")))), [0; 3]);
}

#[test]
fn a_move_whose_leaver_gives_no_copy_makes_no_money() {
    let outvoted = makes_no_money(|cluster| {
        cluster.hang_chunks(3, ms(15_000));
        move_range(cluster, 1, 3, 7);
    });
    assert!(outvoted.iter().all(|&count| count >= 2), "no learner has copied the wrong replica");
}

#[test]
fn added_replicas_make_no_money() {
    let outvoted = makes_no_money(|cluster| {
        let change = SettingsChange { replicas: Some(5), ..Default::default() };
        cluster.propose(OPERATOR, Change::Configure(change));
        cluster.run_until(|cluster| cluster.map().range_of(&Key::new(PAYER)).replicas().len() == 5);
    });
    assert!(outvoted.iter().all(|&count| count >= 2), "no learner has copied the wrong replica");
}

#[test]
fn a_move_ends_although_no_page_is_compared() {
    let mut cluster = funded(unattended(&RANGES));
    cluster.discard_messages(|parcel, message| parcel.to.0 == 7 && gives_part(message));
    cluster.hang_chunks(3, ms(15_000));
    move_range(&mut cluster, 1, 3, 7);
    assert_balance(&cluster, &[7], PAYER, "10");
}
