#include "feed/packing.h"

#include <zstd.h>

#include <memory>

#include "util/assert.h"

namespace touchline::feed {

std::string pack_message(const google::protobuf::MessageLite& message) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  const std::string plain = message.SerializeAsString();
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  const std::size_t size =
      ZSTD_compress2(context.get(), packed.data(), packed.size(), plain.data(), plain.size());
  TOUCHLINE_ASSERT(ZSTD_isError(size) == 0);
  packed.resize(size);
  return packed;
}

bool unpack_message(std::string_view bytes, std::size_t max_bytes, google::protobuf::MessageLite& into) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const std::uint64_t size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (size > max_bytes) {
    return false;
  }
  std::string plain(size, '\0');
  return ZSTD_decompressDCtx(context.get(), plain.data(), plain.size(), bytes.data(), bytes.size()) == size &&
         into.ParseFromString(plain);
}

}  // namespace touchline::feed
