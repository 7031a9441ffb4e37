//! Values that are kept in their encoded form.
//!
//! A replica remembers each body and effect for half a second after it has used them, and hardly ever
//! looks at them again. Packed, each is one small allocation instead of several large ones, and the
//! journal and the backlog take the same bytes as they are.

use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub struct Packed<T>(Arc<[u8]>, PhantomData<T>);

impl<T: Serialize + DeserializeOwned> Packed<T> {
    /// `weight` is about how many bytes that takes.
    pub fn new(value: &T, weight: usize) -> Self {
        let bytes = postcard::to_extend(value, Vec::with_capacity(weight));
        Self(bytes.expect("protocol types can be encoded").into(), PhantomData)
    }

    pub fn unpack(&self) -> T {
        postcard::from_bytes(&self.0).expect("only a value is packed")
    }

    pub fn weight(&self) -> usize {
        crate::OVERHEAD_BYTES + self.0.len()
    }
}

impl<T> Clone for Packed<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), PhantomData)
    }
}

impl<T: Serialize + DeserializeOwned + fmt::Debug> fmt::Debug for Packed<T> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.unpack().fmt(f)
    }
}

impl<T> Serialize for Packed<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

/// Bytes that hold no `T` are refused here, so that unpacking cannot fail.
impl<'de, T: DeserializeOwned> Deserialize<'de> for Packed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        postcard::from_bytes::<T>(bytes).map_err(D::Error::custom)?;
        Ok(Self(bytes.into(), PhantomData))
    }
}
