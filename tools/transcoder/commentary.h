// One commentary, from decoded sound of any format to stereo or 5.1 frames with no holes. The picture's clock
// drives it: sound that has not come a little after its picture is replaced by silence, so that nothing waits
// for it.
#pragma once

#include <optional>

#include "ingest/sound_buffer.h"
#include "ingest/source_grid.h"
#include "transcoder/av.h"
#include "transcoder/downmix.h"

namespace touchline::ingest {

enum class channels : std::uint8_t {
  stereo,    // in AAC's frames
  surround,  // in those of E-AC-3. Stereo sound goes to the front pair
};

class commentary {
 public:
  /// `number` is for the log.
  explicit commentary(std::size_t number, channels wanted = channels::stereo);

  /// False if it cannot be converted.
  bool add(AVFrame& sound, AVCodecID codec);
  /// Before the first take(): its frames start this many samples after the output does.
  void start_after(std::int64_t samples) { taken_ += samples; }
  /// The next frame, or null if it is not due. The output starts at `start_us` on the source's timeline, and
  /// has pictures for `length_us`. At the end nothing more is waited for.
  av::frame take(std::int64_t start_us, std::int64_t length_us, bool ending);
  /// Whether silence stands in for any of that frame.
  [[nodiscard]] bool was_muted() const { return muted_; }

 private:
  void note(bool sounding);

  std::size_t number_;
  AVChannelLayout layout_;
  int frame_samples_;
  av::resampler resampler_;
  std::optional<downmix> downmix_;
  std::vector<sound_buffer> pairs_;  // of channels, which are all written together
  /// AAC's first frame precedes the sound. Making room for it spares the edit list that would shift every
  /// part from its place in the playlist, where hls.js then waits for sound that it already has.
  std::int64_t taken_ = samples_a_frame;
  std::optional<std::int64_t> due_;  // the position in the buffer of the next frame
  std::int64_t extra_wait_ = 0;      // in samples, for a source that sends its sound long after its picture
  bool muted_ = false;
  std::int64_t missing_ = 0;  // samples in a row
};

}  // namespace touchline::ingest
