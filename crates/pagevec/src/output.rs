//! Messages that accompany a command's work. A closed or full stream must not change its outcome or its exit code.

/// Like `println!`, but ignores a write error.
macro_rules! print_line {
    ($($argument:tt)*) => {
        drop(std::io::Write::write_fmt(&mut std::io::stdout(), format_args!("{}\n", format_args!($($argument)*))))
    };
}

/// Like `eprintln!`, but ignores a write error.
macro_rules! eprint_line {
    ($($argument:tt)*) => {
        drop(std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($argument)*))))
    };
}

pub(crate) use {eprint_line, print_line};
