//! Datasets, ground truth, load generation and history checking.
