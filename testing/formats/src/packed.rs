//! The forms within what serde sees as mere bytes: bodies, writes, outcome rows and the heads of messages.

use std::any::type_name;
use std::sync::LazyLock;

use strum::VariantNames;
use tessera_model::codec::Reader;
use tessera_model::{Verdict, Version};
use tessera_protocol::Body;
use tessera_protocol::body::{Action, Digest};
use tessera_protocol::disk::Writes;

use crate::{Form, Shape, decode};

/// A `StampedBefore` is written as a `Before`.
static ACTIONS: LazyLock<Vec<&str>> =
    LazyLock::new(|| Action::VARIANTS.iter().copied().filter(|&name| name != "StampedBefore").collect());

/// `encoded` has been decoded as an `owner`.
pub fn trace(owner: &'static str, encoded: &[u8], forms: &mut Vec<Form>) {
    let mut note = |owner, shape| forms.push(Form { owner, shape, bytes: 0..0 });
    let bytes = || postcard::from_bytes::<&[u8]>(encoded).expect("it is encoded as bytes");
    if owner == type_name::<Body>() {
        let traits = (0..8).map(|bit| 1 << bit).filter(|bit| bytes()[0] & bit != 0);
        traits.for_each(|bit| note(owner, Shape::Tag("Body.traits", bit)));
        note(owner, Shape::Tag("Body.intent", bytes()[1]));
        let body: Body = postcard::from_bytes(encoded).expect("it was decoded before");
        for step in body.guards().chain(body.operations()) {
            let index = ACTIONS.iter().position(|&name| name == <&str>::from(step.action));
            note(type_name::<Action>(), Shape::Variant("Action", &ACTIONS, index.expect("it has a name")));
        }
    } else if owner == type_name::<Writes>() {
        trace_writes(Reader(bytes()), note);
    } else if owner.ends_with("::RowTimes") {
        note(owner, Shape::Tag("RowTimes.bytes", bytes().len() as u8));
    } else if owner.ends_with("::Sealed") {
        let mut from = Reader(bytes());
        while let Some(head) = from.array::<32>() {
            note(owner, Shape::Tag("Packed.kind", head[0]));
            let rest = if head[0] < 6 { 0 } else { u64::from_le_bytes(head.as_chunks().0[3]) };
            from.0 = &from.0[rest as usize..];
        }
    }
}

/// It knows the layout of version 7, and so ends at the first cell of a newer kind.
fn trace_writes(mut from: Reader, mut note: impl FnMut(&'static str, Shape)) -> Option<()> {
    let (owner, [outcome, deleted, newer]) = (type_name::<Writes>(), [2, 4, 8]);
    loop {
        let kind = from.byte()?;
        note(owner, Shape::Tag("Writes.kind", kind));
        if kind == 0 {
            Version::from_bytes(from.array()?);
            continue;
        }
        from.string().filter(|_| kind < newer)?;
        if kind & outcome != 0 {
            from.array::<16>()?;
        }
        let value = if kind & deleted == 0 { from.string()? } else { &[] };
        if kind & outcome != 0
            && let Some((_, forms, rest)) = decode::<(Option<Digest>, Verdict, u64)>(value)
        {
            forms.into_iter().for_each(|form| note(form.owner, form.shape));
            note(owner, Shape::Tag("OutcomeRow.is_extended", (!rest.is_empty()).into()));
        }
    }
}
