//! The B-tree prefetch: its parser and its predictions on local files, and its fetches in the VFS.

mod fetches;
mod pages;
mod predictions;
mod simulation;
