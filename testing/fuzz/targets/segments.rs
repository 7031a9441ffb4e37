#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| tessera_decoders::segments(bytes));
