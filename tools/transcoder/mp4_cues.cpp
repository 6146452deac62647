#include "transcoder/mp4_cues.h"

#include <array>
#include <utility>

namespace touchline::ingest {

mp4_cues::mp4_cues(AVIOContext& source) : source_(source) {
  if (source.seekable == 0) {
    stream_ = av::read_through<&mp4_cues::read>(*this);
    stream_->seek = [](void* self, std::int64_t offset, int whence) {  // it may have a size, and a buffer
      AVIOContext* bytes = &static_cast<mp4_cues*>(self)->source_;
      return whence == AVSEEK_SIZE ? avio_size(bytes) : avio_seek(bytes, offset, whence);
    };
  }
}

int mp4_cues::read(std::uint8_t* out, int size) {
  const std::int64_t offset = avio_tell(&source_);
  const int count = av::read_some(source_, out, size);
  if (count > 0) {
    finder_.read(offset, {reinterpret_cast<const char*>(out), static_cast<std::size_t>(count)});
  }
  return count;
}

void mp4_cues::search_file_to(std::int64_t offset) {
  const std::int64_t resume_at = avio_tell(&source_);
  std::array<std::uint8_t, 512> piece{};
  for (bool can_read = true; can_read && finder_.wanted() < offset;) {
    can_read = avio_seek(&source_, finder_.wanted(), SEEK_SET) >= 0 && read(piece.data(), piece.size()) > 0;
  }
  avio_seek(&source_, resume_at, SEEK_SET);
}

void mp4_cues::note_seek() {
  has_sought_ = true;
  if (!stream_) {
    finder_ = {};
  }
}

std::vector<media::splice> mp4_cues::take_for(const AVPacket& picture, omissions& left_out) {
  if (picture.pts == AV_NOPTS_VALUE) {
    return {};
  }
  if (!stream_ && finder_.wanted() < picture.pos) {
    search_file_to(picture.pos);
  }
  if (std::exchange(has_sought_, false)) {
    finder_.skip_to(picture.pos);
  }
  std::set<std::string> phrases;
  std::vector<media::splice> splices =
      media::read_cue_boxes(finder_.take_before(picture.pos), picture.pts / 1000, phrases);
  left_out.add_all(phrases);
  return splices;
}

}  // namespace touchline::ingest
