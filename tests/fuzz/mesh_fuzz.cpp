// However a link's bytes are split, the frames read from them are those bytes again, in order, with less than
// a frame left over. Any frame can be tried as a hello. The first byte of the input is the size of the
// pieces.
#include "harness.h"
#include "rpc/mesh_connection.h"

void fuzz_one(std::string_view input) {
  namespace rpc = touchline::rpc;
  if (input.empty()) {
    return;
  }
  const std::size_t piece_bytes = 1U + static_cast<unsigned char>(input.front());
  input.remove_prefix(1);
  rpc::frame_reader reader;
  std::string_view expected = input;
  for (std::size_t at = 0; at < input.size() && !reader.failed(); at += piece_bytes) {
    std::string_view piece = input.substr(at, piece_bytes);
    while (const auto frame = reader.read(piece)) {
      const rpc::frame_head head{static_cast<std::uint32_t>(frame->bytes.size()), frame->kind};
      const std::string framed =
          std::string(reinterpret_cast<const char*>(&head), sizeof head).append(frame->bytes);
      require(expected.starts_with(framed));
      expected.remove_prefix(framed.size());
      if (const auto hello = rpc::hello::parse(frame->kind, frame->bytes, 2)) {
        require(hello->to == 2 && hello->on <= rpc::lane::bulk);
      }
    }
  }
  require(!rpc::frame_reader().read(expected));
}
