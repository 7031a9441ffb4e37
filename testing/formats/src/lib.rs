//! Samples of everything that nodes store or send, by the cluster version that first wrote it.
//!
//! A *form* is a variant of an enum, the fields of a struct in their order, or a tag in a format that is written by hand.
//! Each line of a file in `samples/` has what the bytes are, a form that they hold, and the bytes in hex.
//! Those of a released version hold all its forms, and never change. So any other form is newer.

mod packed;
mod trace;

use std::fmt;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::LazyLock;

use foldhash::HashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessera_map::ClusterVersion;
use tessera_protocol::disk::CopyNote;
use tessera_protocol::message::Message;
use tessera_protocol::{Anchor, Author, Block, Body, Entry, Envelope, Shelved};

use self::trace::Tracer;

pub const FILES: [(ClusterVersion, &str); 5] = [
    (ClusterVersion::V7, include_str!("../samples/v7.txt")),
    (ClusterVersion::V8, include_str!("../samples/v8.txt")),
    (ClusterVersion::V9, include_str!("../samples/v9.txt")),
    (ClusterVersion::V10, include_str!("../samples/v10.txt")),
    (ClusterVersion::V11, include_str!("../samples/v11.txt")),
];

type Names = &'static [&'static str];

#[derive(Clone)]
pub struct Form {
    /// The full name of its type.
    pub owner: &'static str,
    pub shape: Shape,
    /// Where it lies. Empty if that is within bytes that serde does not look into.
    pub bytes: Range<usize>,
}

#[derive(Clone, Copy)]
pub enum Shape {
    /// The enum, all its variants, and the index of this one.
    Variant(&'static str, Names, usize),
    Struct(&'static str, Names),
    Tag(&'static str, u8),
    /// Whether an option or a collection holds anything. An empty one may hide forms.
    Filled(bool),
}

/// Tells forms apart within one build.
pub type FormId = (&'static str, &'static str, usize);

impl Form {
    pub fn id(&self) -> FormId {
        match self.shape {
            Shape::Variant(_, _, index) => (self.owner, "", index),
            Shape::Struct(_, fields) => (self.owner, fields.last().unwrap_or(&""), fields.len()),
            Shape::Tag(name, tag) => (self.owner, name, tag.into()),
            Shape::Filled(is_filled) => (self.owner, "", is_filled.into()),
        }
    }

    /// The forms of its type that need samples.
    pub fn alternatives(&self) -> Vec<Self> {
        let shapes = match self.shape {
            Shape::Variant(name, all, _) => {
                (0..all.len()).map(|index| Shape::Variant(name, all, index)).collect()
            }
            Shape::Filled(_) => vec![Shape::Filled(true)],
            Shape::Struct(..) | Shape::Tag(..) => vec![self.shape],
        };
        shapes.into_iter().map(|shape| Self { shape, ..self.clone() }).collect()
    }
}

impl fmt::Display for Form {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.shape {
            Shape::Variant(name, all, index) => write!(f, "{name}::{}", all[index]),
            Shape::Struct(name, fields) => write!(f, "{name}{{{}}}", fields.join(",")),
            Shape::Tag(name, tag) => write!(f, "{name}={tag}"),
            Shape::Filled(is_filled) => f.write_str(if is_filled { "filled" } else { "empty" }),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, strum::Display, strum::EnumString)]
#[strum(serialize_all = "lowercase")]
pub enum Root {
    /// Its messages are packed, and count among its forms.
    Envelope,
    Message,
    Entry,
    Block,
    Body,
    Anchor,
    Author,
    /// The file `NOTE` of a disk that was set aside.
    Note,
    /// It lies in the checkpoint of an unfinished copy.
    CopyNote,
}

impl Root {
    /// The forms of the value that these bytes begin with, and how this build encodes it.
    pub fn read(self, bytes: &[u8]) -> Option<(Vec<Form>, Vec<u8>)> {
        fn read<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<(Vec<Form>, Vec<u8>)> {
            decode::<T>(bytes).map(|(value, forms, _)| (forms, encode(&value)))
        }
        match self {
            Self::Envelope => {
                let (mut envelope, mut forms, _) = decode::<Envelope>(bytes)?;
                envelope.retain(|message| {
                    forms.extend(forms_of(message).into_iter().map(|form| Form { bytes: 0..0, ..form }));
                    true
                });
                Some((forms, encode(&envelope)))
            }
            Self::Message => read::<Message>(bytes),
            Self::Entry => read::<Entry>(bytes),
            Self::Block => read::<Block>(bytes),
            Self::Body => read::<Body>(bytes),
            Self::Anchor => read::<Anchor>(bytes),
            Self::Author => read::<Author>(bytes),
            Self::Note => read::<Shelved>(bytes),
            Self::CopyNote => read::<CopyNote>(bytes),
        }
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("all that is stored or sent can be encoded")
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, Vec<Form>, &[u8])> {
    let mut tracer = Tracer::new(bytes);
    Some((tracer.value(PhantomData).ok()?, tracer.forms, tracer.rest))
}

fn forms_of<T: Serialize + DeserializeOwned>(value: &T) -> Vec<Form> {
    decode::<T>(&encode(value)).expect("it decodes as it was encoded").1
}

pub struct Sample<'a> {
    pub root: Root,
    pub form: &'a str,
    pub bytes: Vec<u8>,
}

pub fn samples(file: &str) -> impl Iterator<Item = Sample<'_>> {
    file.lines().map(|line| {
        let [root, form, bytes] = line.split(' ').collect::<Vec<_>>()[..] else {
            panic!("not a sample: {line}")
        };
        Sample { root: root.parse().expect("a root"), form, bytes: hex::decode(bytes).expect("hex") }
    })
}

pub fn all_samples() -> impl Iterator<Item = Sample<'static>> {
    FILES.into_iter().flat_map(|(_, file)| samples(file))
}

impl Sample<'_> {
    /// Whether it still holds its form, and is encoded as it was.
    pub fn is_intact(&self) -> bool {
        self.root.read(&self.bytes).is_some_and(|(forms, encoded)| {
            encoded == self.bytes && forms.iter().any(|form| form.to_string() == self.form)
        })
    }

    pub fn read(&self) -> (Vec<Form>, Vec<u8>) {
        self.root.read(&self.bytes).unwrap_or_else(|| panic!("the sample of {} cannot be decoded", self.form))
    }
}

/// The forms in the value that this version cannot read. An envelope's messages must be given apart.
pub fn newer_than<T: Serialize + DeserializeOwned>(
    version: ClusterVersion,
    value: &T,
) -> impl Iterator<Item = Form> + use<T> {
    static SINCE: LazyLock<HashMap<FormId, ClusterVersion>> = LazyLock::new(|| {
        let mut since = HashMap::default();
        for (version, file) in FILES {
            for form in samples(file).flat_map(|sample| sample.read().0) {
                since.entry(form.id()).or_insert(version);
            }
        }
        since
    });
    let is_choice = |form: &Form| matches!(form.shape, Shape::Variant(..) | Shape::Tag(..));
    forms_of(value)
        .into_iter()
        .filter(move |form| is_choice(form) && SINCE.get(&form.id()).is_none_or(|&since| since > version))
}
