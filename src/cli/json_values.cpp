#include "cli/json_values.hpp"

#include "fleet/text.hpp"

namespace hearsay::cli {

JsonValues::JsonValues(std::istream& in, std::size_t most_bytes)
    : in_(in), most_bytes_(most_bytes) {
  JsonValues::underflow();
  if (start().starts_with(kByteOrderMark)) gbump(kByteOrderMark.size());
}

void JsonValues::count_lines() {
  for (const char c : std::string_view(counted_, gptr())) {
    line_ += c == '\r' || (c == '\n' && last_counted_ != '\r') ? 1 : 0;
    last_counted_ = c;
  }
  counted_ = gptr();
}

JsonValues::int_type JsonValues::underflow() {
  if (value_bytes_ > most_bytes_) {
    fault_ = Fault::too_long;
    return traits_type::eof();
  }
  count_lines();
  const std::streamsize count = in_.read(block_.data(), std::ssize(block_)).gcount();
  value_bytes_ += count;
  counted_ = block_.data();
  setg(block_.data(), block_.data(), block_.data() + count);
  if (count != 0) return traits_type::to_int_type(block_[0]);
  fault_ = Fault::cut_short;
  return traits_type::eof();
}

bool JsonValues::find_next() {
  constexpr std::string_view kBetween = " \t\r\n[,]";
  for (value_bytes_ = 0; sgetc() != traits_type::eof(); value_bytes_ = 0) {
    if (kBetween.find(*gptr()) == std::string_view::npos) {
      count_lines();
      return true;
    }
    sbumpc();
  }
  return false;
}

tl::expected<Json, JsonValues::Fault> JsonValues::take() try {
  Json value;
  std::istream stream(this);
  stream >> value;
  return value;
} catch (const Json::exception&) {
  // An editor adds a line end to a file that is cut short.
  if (fault_ == Fault::not_json && (gptr()[-1] == '\n' || gptr()[-1] == '\r')) find_next();
  return tl::unexpected(fault_);
}

}  // namespace hearsay::cli
