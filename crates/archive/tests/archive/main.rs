//! The archive's readers, held against a serial model, on a folder and on an S3 server.

mod damage;
mod doubted;
mod ends;
mod format;
mod gaps;
mod gateways;
mod histories;
mod idle;
mod live;
mod model;
mod proxy;
mod pruning;
mod recovery;
mod rules;
mod s3;
mod support;
mod writers;
