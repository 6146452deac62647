#include "feed/packing.h"

#include <zstd.h>

#include <memory>

#include "util/assert.h"

namespace touchline::feed {

std::string pack(std::string_view plain, std::string_view prefix) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, prefix.empty() ? 0 : 1);
  ZSTD_CCtx_refPrefix(context.get(), prefix.data(), prefix.size());
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  const std::size_t size =
      ZSTD_compress2(context.get(), packed.data(), packed.size(), plain.data(), plain.size());
  TOUCHLINE_ASSERT(ZSTD_isError(size) == 0);
  packed.resize(size);
  return packed;
}

std::optional<std::string> unpack(std::string_view packed, std::size_t max_bytes, std::string_view prefix) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const std::uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > max_bytes) {
    return std::nullopt;
  }
  ZSTD_DCtx_refPrefix(context.get(), prefix.data(), prefix.size());
  std::string plain(size, '\0');
  return ZSTD_decompressDCtx(context.get(), plain.data(), plain.size(), packed.data(), packed.size()) == size
             ? std::optional(std::move(plain))
             : std::nullopt;
}

std::string pack_message(const google::protobuf::MessageLite& message) {
  return pack(message.SerializeAsString());
}

bool unpack_message(std::string_view bytes, std::size_t max_bytes, google::protobuf::MessageLite& into) {
  const std::optional<std::string> plain = unpack(bytes, max_bytes);
  return plain && into.ParseFromString(*plain);
}

}  // namespace touchline::feed
