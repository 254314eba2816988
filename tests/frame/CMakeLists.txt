tariff_test(frame_test tariff_frame)
