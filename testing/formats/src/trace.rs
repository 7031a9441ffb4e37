//! A reader of postcard that notes each struct and each variant that it passes, for any type that serde can decode.

use std::any::type_name;

use postcard::Error;
use serde::de::value::U32Deserializer;
use serde::de::{DeserializeSeed, EnumAccess, MapAccess, SeqAccess, VariantAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::{Form, Shape, packed};

pub struct Tracer<'de> {
    whole: &'de [u8],
    pub rest: &'de [u8],
    pub forms: Vec<Form>,
}

impl<'de> Tracer<'de> {
    pub fn new(bytes: &'de [u8]) -> Self {
        Self { whole: bytes, rest: bytes, forms: Vec::new() }
    }

    fn offset(&self) -> usize {
        self.whole.len() - self.rest.len()
    }

    fn take<T: Deserialize<'de>>(&mut self) -> Result<T, Error> {
        let value;
        (value, self.rest) = postcard::take_from_bytes(self.rest)?;
        Ok(value)
    }

    fn note<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<(Shape, T), Error>) -> Result<T, Error> {
        let start = self.offset();
        let (shape, value) = read(self)?;
        self.forms.push(Form { owner: type_name::<T>(), shape, bytes: start..self.offset() });
        Ok(value)
    }

    pub fn value<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        let start = self.offset();
        let value = seed.deserialize(&mut *self)?;
        packed::trace(type_name::<S::Value>(), &self.whole[start..self.offset()], &mut self.forms);
        Ok(value)
    }
}

macro_rules! primitives {
    ($($deserialize:ident $visit:ident,)*) => {$(
        fn $deserialize<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.take()?)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Tracer<'de> {
    type Error = Error;

    primitives! {
        deserialize_bool visit_bool, deserialize_char visit_char, deserialize_f32 visit_f32, deserialize_f64 visit_f64,
        deserialize_i8 visit_i8, deserialize_i16 visit_i16, deserialize_i32 visit_i32, deserialize_i64 visit_i64,
        deserialize_u8 visit_u8, deserialize_u16 visit_u16, deserialize_u32 visit_u32, deserialize_u64 visit_u64,
        deserialize_i128 visit_i128, deserialize_u128 visit_u128,
        deserialize_str visit_borrowed_str, deserialize_string visit_borrowed_str,
        deserialize_bytes visit_borrowed_bytes, deserialize_byte_buf visit_borrowed_bytes,
    }

    serde::forward_to_deserialize_any! { unit unit_struct identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.note(|tracer| {
            let is_some = tracer.take()?;
            Ok((
                Shape::Filled(is_some),
                if is_some { visitor.visit_some(tracer) } else { visitor.visit_none() }?,
            ))
        })
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.note(|tracer| {
            let count = tracer.take()?;
            Ok((Shape::Filled(count > 0), visitor.visit_seq(Items(tracer, count))?))
        })
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.note(|tracer| {
            let count = tracer.take()?;
            Ok((Shape::Filled(count > 0), visitor.visit_map(Items(tracer, count))?))
        })
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, count))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.note(|tracer| {
            Ok((Shape::Struct(name, fields), tracer.deserialize_tuple(fields.len(), visitor)?))
        })
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (index, _) = postcard::take_from_bytes(self.rest)?;
        self.note(|tracer| Ok((Shape::Variant(name, variants, index), visitor.visit_enum(tracer)?)))
    }
}

impl<'de> EnumAccess<'de> for &mut Tracer<'de> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.take()?))?, self))
    }
}

impl<'de> VariantAccess<'de> for &mut Tracer<'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        self.value(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_struct("", fields, visitor)
    }
}

/// With how many are left.
struct Items<'a, 'de>(&'a mut Tracer<'de>, usize);

impl<'de> SeqAccess<'de> for Items<'_, 'de> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        self.0.value(seed).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_, 'de> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.0.value(seed)
    }
}
