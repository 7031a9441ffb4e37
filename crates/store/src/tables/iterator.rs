//! An iterator that can pass over chosen tables, and the snapshot that it reads.
//!
//! RocksDB's C interface has a filter of tables. The binding neither offers it nor gives out its options or snapshots.
#![expect(unsafe_code, reason = "this is the border with C")]

use std::ffi::{CStr, c_uchar, c_void};
use std::marker::PhantomData;
use std::{ptr, slice};

use librocksdb_sys as ffi;
use rocksdb::{AsColumnFamilyRef, AsRawPtr};

use super::{TableId, Tables};
use crate::Error;
use crate::cell::{Bounds, Family};

pub struct TablesSnapshot<'a> {
    db: *mut ffi::rocksdb_t,
    raw: *const ffi::rocksdb_snapshot_t,
    _tables: PhantomData<&'a Tables>,
}

// SAFETY: a snapshot never changes, and any thread may release it.
unsafe impl Send for TablesSnapshot<'_> {}
// SAFETY: likewise.
unsafe impl Sync for TablesSnapshot<'_> {}

impl<'a> TablesSnapshot<'a> {
    pub fn take(tables: &'a Tables) -> Self {
        Self::of(tables)
    }

    fn of(tables: &Tables) -> Self {
        // SAFETY: the pointer is only given to RocksDB, while the database is open.
        let db = unsafe { tables.db.as_raw_ptr() };
        // SAFETY: the database is open for as long as it is borrowed.
        Self { db, raw: unsafe { ffi::rocksdb_create_snapshot(db) }, _tables: PhantomData }
    }
}

impl Tables {
    /// Only for the pins of the rows that own these tables. Those are dropped first, and are never handed out.
    pub(crate) fn snapshot_for_pin(&self) -> TablesSnapshot<'static> {
        TablesSnapshot::of(self)
    }
}

impl Drop for TablesSnapshot<'_> {
    fn drop(&mut self) {
        // SAFETY: it is this database's, and no iterator borrows it any more.
        unsafe { ffi::rocksdb_release_snapshot(self.db, self.raw) }
    }
}

/// Goes one way through the keys of one family.
pub struct TablesIterator<'a> {
    raw: *mut ffi::rocksdb_iterator_t,
    /// The iterator points into these, and they into the bytes of the keys.
    options: *mut ffi::rocksdb_readoptions_t,
    _keys: Bounds,
    reverse: bool,
    _tables: PhantomData<&'a Tables>,
}

impl<'a> TablesIterator<'a> {
    /// It stands at its first row. The tables that are `passed` over must have none of the keys.
    pub fn open(
        tables: &'a Tables,
        snapshot: Option<&'a TablesSnapshot>,
        (family, keys): (Family, Bounds),
        reverse: bool,
        passed: Vec<TableId>,
    ) -> Result<Self, Error> {
        // SAFETY: all that the options point to is owned or borrowed by the result. They release the list once.
        let iterator = unsafe {
            let (options, Bounds { start, end }) = (ffi::rocksdb_readoptions_create(), &keys);
            ffi::rocksdb_readoptions_set_iterate_lower_bound(options, start.as_ptr().cast(), start.len());
            ffi::rocksdb_readoptions_set_iterate_upper_bound(options, end.as_ptr().cast(), end.len());
            if let Some(snapshot) = snapshot {
                ffi::rocksdb_readoptions_set_snapshot(options, snapshot.raw);
            }
            if !passed.is_empty() {
                let passed = Box::into_raw(Box::new(passed)).cast();
                ffi::rocksdb_readoptions_set_table_filter(options, passed, Some(release), Some(is_read));
            }
            let family = tables.family(family).inner();
            let raw = ffi::rocksdb_create_iterator_cf(tables.db.as_raw_ptr(), options, family);
            (if reverse { ffi::rocksdb_iter_seek_to_last } else { ffi::rocksdb_iter_seek_to_first })(raw);
            Self { raw, options, _keys: keys, reverse, _tables: PhantomData }
        };
        iterator.status().map(|()| iterator)
    }

    /// The key and the stored row, unless it has ended.
    pub fn item(&self) -> Option<(&[u8], &[u8])> {
        // SAFETY: a valid iterator lends both until it is moved, which takes `&mut self`.
        self.is_valid().then(|| unsafe {
            let (mut key_bytes, mut row_bytes) = (0, 0);
            let key = ffi::rocksdb_iter_key(self.raw, &mut key_bytes);
            let row = ffi::rocksdb_iter_value(self.raw, &mut row_bytes);
            (slice::from_raw_parts(key.cast(), key_bytes), slice::from_raw_parts(row.cast(), row_bytes))
        })
    }

    pub fn advance(&mut self) -> Result<(), Error> {
        if self.is_valid() {
            // SAFETY: a valid iterator may be moved.
            unsafe { (if self.reverse { ffi::rocksdb_iter_prev } else { ffi::rocksdb_iter_next })(self.raw) }
        }
        if self.is_valid() { Ok(()) } else { self.status() }
    }

    fn is_valid(&self) -> bool {
        // SAFETY: the iterator lives as long as `self`.
        unsafe { ffi::rocksdb_iter_valid(self.raw) != 0 }
    }

    fn status(&self) -> Result<(), Error> {
        let mut text = ptr::null_mut();
        // SAFETY: the call leaves the pointer null, or gives a C string that is ours to free.
        unsafe {
            ffi::rocksdb_iter_get_error(self.raw, &mut text);
            if text.is_null() {
                return Ok(());
            }
            let status = CStr::from_ptr(text).to_string_lossy().into_owned();
            ffi::rocksdb_free(text.cast());
            Err(Error::of_status(status))
        }
    }
}

impl Drop for TablesIterator<'_> {
    fn drop(&mut self) {
        // SAFETY: both are ours, and the one that points into the other goes first.
        unsafe {
            ffi::rocksdb_iter_destroy(self.raw);
            ffi::rocksdb_readoptions_destroy(self.options);
        }
    }
}

unsafe extern "C" fn is_read(passed: *mut c_void, table: *const ffi::rocksdb_table_properties_t) -> c_uchar {
    // SAFETY: the list is the one that came with this function, and the caller lends the properties.
    unsafe {
        let mut bytes = 0;
        let session = ffi::rocksdb_table_properties_db_session_id(table, &mut bytes);
        let number = ffi::rocksdb_table_properties_orig_file_number(table);
        let id = TableId::new(slice::from_raw_parts(session.cast(), bytes), number);
        (!(*passed.cast::<Vec<TableId>>()).contains(&id)).into()
    }
}

unsafe extern "C" fn release(passed: *mut c_void) {
    // SAFETY: it is the box that came with this function, and is released once.
    drop(unsafe { Box::from_raw(passed.cast::<Vec<TableId>>()) });
}
