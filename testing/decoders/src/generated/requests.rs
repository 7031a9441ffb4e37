//! The contract's checks, made of the generated messages.

use prost::Message;
use tessera_api::limits::{KEY_BYTES_MAX, REQUEST_BYTES_MAX, SCAN_ENTRIES_MAX, STEPS_MAX, VALUE_BYTES_MAX};
use tessera_api::{Invalid, checked_key, pb};
use tessera_model::{
    Guard, Key, Lifetime, Operation, Request, RequestId, Scan, Span, Test, Transaction, Uuid, Value,
};

pub fn transaction(request: &pb::TransactRequest) -> Result<Request, Invalid> {
    count_steps(request.guards.len() + request.operations.len())?;
    let guards = each("guards", &request.guards, guard)?;
    let operations = each("operations", &request.operations, operation)?;
    at_most("request", request.encoded_len(), REQUEST_BYTES_MAX)?;
    let writes = operations.iter().any(Operation::writes);
    let is_try = request.id.is_some() && guards.iter().any(Guard::is_premise);
    let id = (writes || is_try).then(|| request_id(request.id.as_ref())).transpose()?;
    Ok(Request::Transact(Transaction { id, guards, operations }))
}

pub fn outcome(request: &pb::GetOutcomeRequest) -> Result<Request, Invalid> {
    request_id(request.id.as_ref()).map(if request.peek { Request::Peek } else { Request::Close })
}

fn count_steps(steps: usize) -> Result<(), Invalid> {
    if !(1..=STEPS_MAX).contains(&steps) {
        let problem = format!("there are {steps}; send 1 to {STEPS_MAX} in all");
        return Err(Invalid::new("guards and operations", problem));
    }
    Ok(())
}

fn each<T, U>(list: &str, items: &[T], check: impl Fn(&T) -> Result<U, Invalid>) -> Result<Vec<U>, Invalid> {
    let mut checked = Vec::with_capacity(items.len());
    for (index, item) in items.iter().enumerate() {
        checked.push(check(item).map_err(|invalid| invalid.within(list, index))?);
    }
    Ok(checked)
}

fn guard(guard: &pb::Guard) -> Result<Guard, Invalid> {
    use pb::guard::Test as Sent;
    let test = match &guard.test {
        Some(Sent::Exists(exists)) => Test::Exists(*exists),
        Some(Sent::Equals(expected)) => Test::Equals(value("equals", expected)?),
        Some(Sent::AtLeast(least)) => Test::AtLeast(*least),
        Some(Sent::AtMost(most)) => Test::AtMost(*most),
        Some(Sent::Version(version)) => Test::Version(value("version", version)?),
        Some(Sent::Premise(version)) => Test::Premise(value("premise", version)?),
        Some(Sent::BeforeUnixMs(deadline)) if guard.key.is_empty() => return Ok(Guard::before(*deadline)),
        Some(Sent::BeforeUnixMs(_)) => {
            return Err(Invalid::new("key", "is set, but before_unix_ms tests no key; leave it empty"));
        }
        Some(Sent::StampedBeforeUnixMs(bound)) if guard.key.is_empty() => {
            return Ok(Guard::stamped_before(*bound));
        }
        Some(Sent::StampedBeforeUnixMs(_)) => {
            return Err(Invalid::new(
                "key",
                "is set, but stamped_before_unix_ms tests no key; leave it empty",
            ));
        }
        None => return Err(Invalid::new("test", "is missing; set one")),
    };
    Ok(Guard { key: checked_key("key", &guard.key)?, test })
}

fn operation(operation: &pb::Operation) -> Result<Operation, Invalid> {
    use pb::operation::Kind;
    Ok(match &operation.kind {
        Some(Kind::Get(get)) => Operation::Get(checked_key("get.key", &get.key)?),
        Some(Kind::Scan(sent)) => Operation::Scan(scan(sent)?),
        Some(Kind::Put(put)) => {
            Operation::Put(checked_key("put.key", &put.key)?, value("put.value", &put.value)?)
        }
        Some(Kind::TimedPut(put)) => Operation::TimedPut(
            checked_key("timed_put.key", &put.key)?,
            value("timed_put.value", &put.value)?,
            lifetime(put.lifetime)?,
        ),
        Some(Kind::Delete(delete)) => Operation::Delete(checked_key("delete.key", &delete.key)?),
        Some(Kind::Add(add)) if add.quiet => {
            Operation::QuietAdd(checked_key("add.key", &add.key)?, add.delta)
        }
        Some(Kind::Add(add)) => Operation::Add(checked_key("add.key", &add.key)?, add.delta),
        Some(Kind::Append(append)) => Operation::Append(
            checked_key("append.key", &append.key)?,
            value("append.suffix", &append.suffix)?,
        ),
        None => return Err(Invalid::new("kind", "is missing; set one")),
    })
}

fn lifetime(sent: Option<pb::timed_put::Lifetime>) -> Result<Lifetime, Invalid> {
    use pb::timed_put::Lifetime::{ExpiresUnixMs, KeepForMs};
    match sent.unwrap_or(KeepForMs(0)) {
        KeepForMs(ms @ 1..=3_162_240_000_000) => Ok(Lifetime::For(ms)),
        KeepForMs(ms) => {
            Err(Invalid::new("timed_put.keep_for_ms", format!("is {ms}; keep a row for 1 ms to 100 years")))
        }
        ExpiresUnixMs(unix_ms @ 1..=9_223_372_036_854) => Ok(Lifetime::Until(unix_ms)),
        ExpiresUnixMs(unix_ms) => {
            let problem = format!("is {unix_ms}; give milliseconds after 1970, up to the year 2262");
            Err(Invalid::new("timed_put.expires_unix_ms", problem))
        }
    }
}

fn scan(scan: &pb::Scan) -> Result<Scan, Invalid> {
    if !(1..=SCAN_ENTRIES_MAX).contains(&scan.limit) {
        let problem = format!("is {}; ask for 1 to {SCAN_ENTRIES_MAX} entries", scan.limit);
        return Err(Invalid::new("scan.limit", problem));
    }
    at_most("scan.start", scan.start.len(), KEY_BYTES_MAX + 1)?;
    at_most("scan.end", scan.end.len(), KEY_BYTES_MAX + 1)?;
    let reserved = Span::data().end;
    let end = if scan.end.is_empty() { reserved } else { Key::new(&scan.end).min(reserved) };
    let start = Key::new(&scan.start).min(end.clone());
    Ok(Scan { span: Span { start, end }, limit: scan.limit, reverse: scan.reverse })
}

fn request_id(id: Option<&pb::RequestId>) -> Result<RequestId, Invalid> {
    let id = id.ok_or_else(|| Invalid::new("id", "is missing; a write or an outcome needs one"))?;
    match <[u8; 16]>::try_from(&id.uuid[..]) {
        Ok(uuid) if uuid[6] >> 4 == 7 => {
            Ok(RequestId { home: checked_key("id.home_key", &id.home_key)?, uuid: Uuid(uuid) })
        }
        _ => Err(Invalid::new("id.uuid", "must be the 16 bytes of a version 7 UUID")),
    }
}

fn value(field: &str, bytes: &[u8]) -> Result<Value, Invalid> {
    at_most(field, bytes.len(), VALUE_BYTES_MAX).map(|()| Value::new(bytes))
}

fn at_most(field: &str, bytes: usize, limit: usize) -> Result<(), Invalid> {
    if bytes > limit {
        return Err(Invalid::new(field, format!("has {bytes} bytes; the limit is {limit}")));
    }
    Ok(())
}
