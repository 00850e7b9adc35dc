fn main() {
    println!("cargo:rustc-link-arg={}/check.c", env!("CARGO_MANIFEST_DIR"));
    println!("cargo:rustc-link-arg=-lc");
}
