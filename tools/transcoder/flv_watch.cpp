#include "transcoder/flv_watch.h"

#include <stdexcept>

namespace touchline::ingest {

flv_watch::flv_watch(AVIOContext& source, omissions& left_out) : source_(source), left_out_(left_out) {
  stream_->pos = avio_tell(&source);
}

void flv_watch::check() const {
  if (!filter_.refusal().empty()) {
    throw std::runtime_error(filter_.refusal());
  }
}

int flv_watch::read(std::uint8_t* out, int size) {
  while (tags_.empty()) {
    const int count = filter_.refusal().empty() ? av::read_some(source_, out, size) : AVERROR_PATCHWELCOME;
    if (count < 0) {
      return count;
    }
    tags_ = filter_.pass({reinterpret_cast<const char*>(out), static_cast<std::size_t>(count)});
    left_out_.add_all(filter_.left_out());
  }
  const std::size_t count = tags_.copy(reinterpret_cast<char*>(out), static_cast<std::size_t>(size));
  tags_.erase(0, count);
  return static_cast<int>(count);
}

}  // namespace touchline::ingest
