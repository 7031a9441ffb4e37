//! A TCP relay that a test can make lose what callers send.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

/// Returns its address. `passes` is given each piece that a caller sends, with the caller's connection.
pub fn relay(
    from: &str,
    to: String,
    passes: impl Fn(&[u8], &TcpStream) -> bool + Send + Sync + 'static,
) -> String {
    let (listener, passes) = (TcpListener::bind(from).unwrap(), Arc::new(passes));
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for mut near in listener.incoming().flatten() {
            let Ok(mut far) = TcpStream::connect(&to) else { continue };
            let ([mut answers, mut caller], passes) =
                ([&far, &near].map(|end| end.try_clone().unwrap()), passes.clone());
            thread::spawn(move || io::copy(&mut answers, &mut caller));
            thread::spawn(move || -> io::Result<()> {
                let mut bytes = [0; 1 << 16];
                while let count @ 1.. = near.read(&mut bytes)? {
                    if passes(&bytes[..count], &near) {
                        far.write_all(&bytes[..count])?;
                    }
                }
                far.shutdown(Shutdown::Write)
            });
        }
    });
    address
}
