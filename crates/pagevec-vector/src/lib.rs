//! Distance kernels, quantized codes and k-means.
